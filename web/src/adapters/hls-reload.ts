import type Hls from "hls.js";
import type { Events, MediaPlaylist } from "hls.js";
import type { Reload } from "../player.js";
import { findContinuation, type TrackIdentity } from "./tracks.js";

const identifyTrack = ({ lang, name }: MediaPlaylist): TrackIdentity => [lang, name];

export function prepareReload(hls: Hls): Reload | undefined {
  const { url, media, loadingEnabled: wasLoading } = hls;
  if (!url || !media || hls.interstitialsManager?.playingItem?.event) return undefined;
  const mediaSeconds = hls.interstitialsManager?.primary.currentTime ?? media.currentTime;
  const startSeconds = media.readyState === media.HAVE_NOTHING ? hls.startPosition : mediaSeconds;
  // The indexes of the levels change with the playlist.
  const [manualUri, capUri] = [hls.manualLevel, hls.autoLevelCapping].map((index) => hls.levels[index]?.uri);
  const [audio, subtitles] = [hls.audioTracks[hls.audioTrack], hls.subtitleTracks[hls.subtitleTrack]];
  // Reading the names from the instance's class lets this package import only types from hls.js.
  const { Events: events } = hls.constructor as typeof Hls;

  return (signal) => {
    const restoreOnce = (type: Events, restore: () => void) => {
      const listener = () => restore();
      hls.once(type, listener);
      signal.addEventListener("abort", () => hls.off(type, listener));
    };
    restoreOnce(events.MANIFEST_LOADED, () => {
      const findLevel = (uri: string | undefined) => hls.levels.map((level) => level.uri).lastIndexOf(uri ?? "");
      if (hls.autoLevelCapping < 0) hls.autoLevelCapping = findLevel(capUri);
      // hls.js has just started at the position in its configuration.
      if (wasLoading || hls.loadingEnabled) hls.startLoad(startSeconds);
      if (findLevel(manualUri) >= 0) hls.loadLevel = findLevel(manualUri);
    });
    restoreOnce(events.AUDIO_TRACK_SWITCHING, () => {
      const track = findContinuation(hls.audioTracks, hls.audioTracks[hls.audioTrack], audio, identifyTrack);
      if (track) void Promise.resolve().then(() => (hls.audioTrack = track.id));
    });
    restoreOnce(events.SUBTITLE_TRACKS_UPDATED, () => {
      const track = findContinuation(hls.subtitleTracks, undefined, subtitles, identifyTrack);
      void Promise.resolve().then(() => (hls.subtitleTrack = track?.id ?? -1));
    });
    hls.loadSource(url);
  };
}
