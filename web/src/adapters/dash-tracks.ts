// dash.js adapts only within a track, which it chooses once. A premium rendition may have an AdaptationSet of its own.
import type { MediaInfo, MediaPlayerClass } from "dashjs";

/** Returns the function that takes each new limit, and moves `player` into or out of a track that is all premium. */
export function followLimit(
  player: MediaPlayerClass,
  isEntitled: () => boolean,
): (lockedBitsPerSecond: number | undefined) => void {
  let locked = Infinity;
  /** The limit under which the current track was chosen. */
  let lockedAtSelection = Infinity;

  function selectTrack(): void {
    const current = player.getCurrentTrackFor("video");
    if (!current) return;
    const maxKbps = player.getSettings().streaming?.abr?.maxBitrate?.video ?? -1;
    const listBitrates = (track: MediaInfo) => track.bitrateList.map(({ bandwidth = 0 }) => bandwidth);
    const findBestBitrate = (track: MediaInfo) =>
      Math.max(0, ...listBitrates(track).filter((bitrate) => maxKbps < 0 || bitrate <= 1000 * maxKbps));
    const isLocked = (track: MediaInfo, limit: number) => listBitrates(track).every((bitrate) => bitrate >= limit);
    const mustLeave = isLocked(current, locked);
    const isGain = (track: MediaInfo) =>
      isEntitled() && isLocked(track, lockedAtSelection) && findBestBitrate(track) > findBestBitrate(current);
    const [best] = player
      .getTracksFor("video")
      .filter(
        (track) =>
          describeContent(track) === describeContent(current) &&
          !isLocked(track, locked) &&
          (mustLeave || isGain(track)),
      )
      .sort((left, right) => findBestBitrate(right) - findBestBitrate(left));
    lockedAtSelection = locked;
    // The choice is not the viewer's, so dash.js must not store it.
    if (best) player.setCurrentTrack(best, true);
  }

  player.on("streamInitialized", selectTrack);
  return (lockedBitsPerSecond = Infinity) => {
    locked = lockedBitsPerSecond;
    lockedAtSelection = Math.min(lockedAtSelection, locked);
    try {
      selectTrack();
    } catch {
      // It throws until the stream is initialized.
    }
  };
}

/** Tracks with equal results show the same picture. */
function describeContent({ lang, viewpoint, roles, accessibility }: MediaInfo): string {
  return JSON.stringify([lang, viewpoint, roles, accessibility]);
}
