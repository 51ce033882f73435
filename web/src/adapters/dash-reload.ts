import type { MediaInfo, MediaPlayerClass } from "dashjs";
import type { Reload } from "../player.js";
import { findContinuation, type TrackIdentity } from "./tracks.js";

/** dash.js 5.0 has no external subtitles. */
export type SubtitleSource = Partial<Pick<MediaPlayerClass, "getExternalSubtitles" | "addExternalSubtitle">>;

const MEDIA_TYPES = ["video", "audio"] as const;

const identifyTrack = ({ lang, viewpoint, roles, accessibility, labels }: MediaInfo): TrackIdentity => [
  lang,
  viewpoint,
  roles,
  accessibility,
  labels,
];

const findBestBitrate = (...tracks: MediaInfo[]) =>
  Math.max(0, ...tracks.map(({ bitrateList }) => Math.max(0, ...bitrateList.map(({ bandwidth = 0 }) => bandwidth))));

/**
 * dash.js adapts only within one AdaptationSet, and a premium rendition may have its own. So this returns a track with
 * the content of `current` that exceeds `previousBitrate`, which was the best before the reload.
 */
function findUnlockedTrack(tracks: MediaInfo[], current: MediaInfo, previousBitrate: number): MediaInfo | undefined {
  const describeContent = ({ lang, viewpoint, roles, accessibility }: MediaInfo) =>
    JSON.stringify([lang, viewpoint, roles, accessibility]);
  const candidates = tracks.filter((track) => describeContent(track) === describeContent(current));
  const bestBitrate = findBestBitrate(...candidates);
  if (bestBitrate <= Math.max(previousBitrate, findBestBitrate(current))) return undefined;
  return candidates.find((track) => findBestBitrate(track) === bestBitrate);
}

/** `initialSeconds` is the start time that the page gave with the source. */
export function prepareReload(player: MediaPlayerClass, initialSeconds: number | undefined): Reload | undefined {
  if (!player.isReady()) return undefined;
  const [source, media] = [player.getSource(), player.getVideoElement()];
  if (typeof source !== "string") return undefined;
  const hasStarted = media.readyState !== media.HAVE_NOTHING;
  const startSeconds = hasStarted ? media.currentTime : initialSeconds;
  const selections = (hasStarted ? MEDIA_TYPES : []).map((type) => ({
    type,
    previous: player.getCurrentTrackFor(type),
    previousBitrate: findBestBitrate(...player.getTracksFor(type)),
  }));
  const text = hasStarted && player.isTextEnabled() ? player.getCurrentTrackFor("text") : null;
  const subtitleSource = player as SubtitleSource;
  const externalSubtitles = Array.from(subtitleSource.getExternalSubtitles?.() ?? []);

  return (signal) => {
    const restoreOnce = (type: string, restore: () => void) => {
      const listener = () => {
        player.off(type, listener);
        if (!signal.aborted) restore();
      };
      player.on(type, listener);
    };
    restoreOnce("streamInitialized", () => {
      for (const { type, previous, previousBitrate } of selections) {
        const [tracks, current] = [player.getTracksFor(type), player.getCurrentTrackFor(type)];
        const continued = findContinuation(tracks, current, previous, identifyTrack) ?? current;
        const track = continued && (findUnlockedTrack(tracks, continued, previousBitrate) ?? continued);
        if (track && track !== current) player.setCurrentTrack(track);
      }
    });
    restoreOnce("allTextTracksAdded", () => {
      if (!hasStarted) return;
      const tracks = player.getTracksFor("text");
      const track = findContinuation(tracks, undefined, text, identifyTrack);
      player.setTextTrack(track ? tracks.indexOf(track) : -1);
    });
    // dash.js reads this setting when it gets the source.
    const autoPlay = player.getAutoPlay();
    if (hasStarted) player.setAutoPlay(false);
    player.attachSource(source, startSeconds);
    player.setAutoPlay(autoPlay);
    for (const subtitle of externalSubtitles) subtitleSource.addExternalSubtitle?.(subtitle);
  };
}
