import type { Reload } from "../player.js";
import { findContinuation, type TrackIdentity } from "./tracks.js";
import type { VideojsPlayer } from "./videojs-guard.js";

interface Track {
  kind: string;
  label: string;
  language: string;
  /** Only an audio track has this property. */
  enabled?: boolean;
  /** Only a text track has these properties, and `src` only if the page has added it. */
  mode?: string;
  src?: string;
}

/** VHS lists the names of all audio groups, and the default of each, whose kind is "main", has the same content. */
const identifyTrack = ({ language, label, kind }: Track): TrackIdentity => [language, kind, kind === "main" || label];
const listTracks = (list: unknown) => Array.from(list as ArrayLike<Track>);

export function prepareReload(player: VideojsPlayer): Reload | undefined {
  // An advert that plays in the same element has no VHS.
  if (!(player.tech(true) as { vhs?: object }).vhs) return undefined;
  const [source, startSeconds] = [player.currentSource(), player.currentTime()];
  const findAudio = () => listTracks(player.audioTracks()).find(({ enabled }) => enabled);
  const listSubtitles = () => listTracks(player.textTracks()).filter(({ kind }) => /subtitles|captions/.test(kind));
  const [audio, subtitles] = [findAudio(), listSubtitles().find(({ mode }) => mode === "showing")];
  const pageTracks = listTracks(player.remoteTextTracks()).filter(({ src }) => src);

  const restoreState = () => {
    player.currentTime(startSeconds);
    const audioTrack = findContinuation(listTracks(player.audioTracks()), findAudio(), audio, identifyTrack);
    if (audioTrack) audioTrack.enabled = true;
    // video.js removes the text tracks that the page has added without `manualCleanup`.
    const remainingUrls = listTracks(player.remoteTextTracks()).map(({ src }) => src);
    for (const { kind, label, language, src } of pageTracks)
      if (!remainingUrls.includes(src)) player.addRemoteTextTrack({ kind, label, language, src }, false);
    const shownTrack = findContinuation(listSubtitles(), undefined, subtitles, identifyTrack);
    for (const track of listSubtitles()) track.mode = track === shownTrack ? "showing" : "disabled";
  };
  return (signal) => {
    player.one("loadedmetadata", () => {
      if (!signal.aborted) restoreState();
    });
    player.src(source);
  };
}
