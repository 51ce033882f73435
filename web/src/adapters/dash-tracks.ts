// dash.js adapts only within a track, which it chooses once. A premium rendition may have an AdaptationSet of its own.
import type { MediaInfo, MediaPlayerClass, Representation } from "dashjs";
import type { Ladder, MediaType } from "../ladder.js";

const MEDIA_TYPES = ["video", "audio"] as const;
/** dash.js ignores a seek to the current position. */
const MIN_SEEK_SECONDS = 0.001;

/** The methods by which dash.js chooses the first track of a period. */
interface MediaController {
  addTrack(track: MediaInfo): void;
  setInitialMediaSettingsForType(type: string, period: { id: string }): void;
  getCurrentTrackFor(type: string, periodId: string): MediaInfo | null;
  getTracksFor(type: string, periodId: string): MediaInfo[];
  setTrack(track: MediaInfo | undefined, options?: { noSettingsSave?: boolean }): void;
}

/** The methods by which the rules of dash.js find a Representation. */
interface AbrController {
  getPossibleVoRepresentationsFilteredBySettings(track: MediaInfo, includesCompatible?: boolean): Representation[];
  getOptimalRepresentationForBitrate(
    track: MediaInfo,
    kbps: number,
    includesCompatible?: boolean,
  ): Representation | null;
}

export function isLockedRepresentation(
  { mediaInfo, bandwidth, codecs }: Representation,
  ladder: Ladder | undefined,
): boolean {
  return Boolean(
    mediaInfo && isMediaType(mediaInfo.type) && ladder?.isPremium(mediaInfo.type, bandwidth, codecs ?? ""),
  );
}

/** Hides from the rules of `player` the premium Representations that `maxBitrate` cannot, since a free one is higher. */
export function lockRepresentations(player: MediaPlayerClass, getLockedLadder: () => Ladder | undefined): void {
  const isLocked = (representation: Representation) => isLockedRepresentation(representation, getLockedLadder());
  player.extend(
    "AbrController",
    function (this: { parent: AbrController }): AbrController {
      const parent = { ...this.parent };
      const listUnlocked: AbrController["getPossibleVoRepresentationsFilteredBySettings"] = (...parameters) => {
        const all = parent.getPossibleVoRepresentationsFilteredBySettings(...parameters);
        return all.every(isLocked) ? all : all.filter((representation) => !isLocked(representation));
      };
      return {
        getPossibleVoRepresentationsFilteredBySettings: listUnlocked,
        getOptimalRepresentationForBitrate(track, kbps, includesCompatible) {
          const optimal = parent.getOptimalRepresentationForBitrate(track, kbps, includesCompatible);
          if (!optimal || !isLocked(optimal)) return optimal;
          // They are in ascending order of quality.
          const unlocked = listUnlocked(track, includesCompatible);
          return unlocked.filter(({ bandwidth }) => bandwidth <= 1000 * kbps).pop() ?? unlocked[0] ?? optimal;
        },
      };
    },
    true,
  );
}

/** Returns the function that takes each new locked ladder, and moves `player` into or out of a track that is all premium. */
export function followLimit(
  player: MediaPlayerClass,
  hasPremium: () => boolean,
  isEntitled: () => boolean,
): (lockedLadder: Ladder | undefined) => void {
  let locked: Ladder | undefined;
  /** The lock under which the track that dash.js remembers for each type, and takes for each period, was chosen. */
  const lockedAtSelection: Partial<Record<MediaType, Ladder>> = {};
  /** By ID of each period that dash.js has preloaded, the function that tells whether one of its tracks must change. */
  const preloadChecks = new Map<string, () => boolean>();

  /** Returns the one of `tracks` that should replace `current`, if any. */
  function findReplacement(type: MediaType, current: MediaInfo, tracks: MediaInfo[]): MediaInfo | undefined {
    const maxKbps = player.getSettings().streaming?.abr?.maxBitrate?.[type] ?? -1;
    const listBitrates = (track: MediaInfo) => track.bitrateList.map(({ bandwidth = 0 }) => bandwidth);
    const findBestBitrate = (track: MediaInfo) =>
      Math.max(0, ...listBitrates(track).filter((bitrate) => maxKbps < 0 || bitrate <= 1000 * maxKbps));
    // `codec` has the form 'video/mp4;codecs="avc1.42c00d"'.
    const isLocked = (track: MediaInfo, ladder: Ladder | undefined) =>
      listBitrates(track).every((bitrate) => ladder?.isPremium(type, bitrate, track.codec?.split('"')[1]));
    const mustLeave = isLocked(current, locked);
    const isGain = (track: MediaInfo) =>
      isEntitled() && isLocked(track, lockedAtSelection[type]) && findBestBitrate(track) > findBestBitrate(current);
    return tracks
      .filter(
        (track) =>
          describeContent(track) === describeContent(current) &&
          !isLocked(track, locked) &&
          (mustLeave || isGain(track)),
      )
      .sort((left, right) => findBestBitrate(right) - findBestBitrate(left))[0];
  }

  function selectTracks(): void {
    for (const type of MEDIA_TYPES) {
      const current = player.getCurrentTrackFor(type);
      if (!current) continue;
      const replacement = findReplacement(type, current, player.getTracksFor(type));
      if (!replacement) continue;
      // The choice is not the viewer's, so dash.js must not store it.
      player.setCurrentTrack(replacement, true);
      // The change discards the preloaded periods.
      preloadChecks.clear();
    }
  }

  // By "streamInitialized", dash.js may have scheduled a segment of the track that it has chosen for a period.
  player.extend(
    "MediaController",
    function (this: { parent: MediaController }): Partial<MediaController> {
      const parent = { ...this.parent };
      const findPeriodReplacement = (type: MediaType, periodId: string) => {
        const current = parent.getCurrentTrackFor(type, periodId);
        return current && findReplacement(type, current, parent.getTracksFor(type, periodId));
      };
      return {
        addTrack(track) {
          // An AdaptationSet need not have an ID, and dash.js drops a track that differs only in its Representations.
          const isEqual = (other: MediaInfo) =>
            other.id === track.id &&
            other.index !== track.index &&
            other.codec === track.codec &&
            describeContent(other) === describeContent(track);
          if (
            hasPremium() &&
            isMediaType(track.type) &&
            parent.getTracksFor(track.type, track.streamInfo?.id ?? "").some(isEqual)
          )
            track.id = `index ${track.index}`;
          parent.addTrack(track);
        },
        setTrack(track, options) {
          // dash.js remembers the viewer's choice, and later periods must keep it.
          if (track && isMediaType(track.type) && !options?.noSettingsSave) lockedAtSelection[track.type] = locked;
          parent.setTrack(track, options);
        },
        setInitialMediaSettingsForType(type, period) {
          parent.setInitialMediaSettingsForType(type, period);
          preloadChecks.set(period.id, () => MEDIA_TYPES.some((one) => findPeriodReplacement(one, period.id)));
          if (!isMediaType(type) || !lockedAtSelection[type]) return;
          const replacement = findPeriodReplacement(type, period.id);
          if (replacement) parent.setTrack(replacement, { noSettingsSave: true });
        },
      };
    },
    true,
  );
  player.on("streamInitialized", selectTracks);
  player.on("periodSwitchCompleted", ({ toStreamInfo }: { toStreamInfo?: { id: string } | null }) => {
    if (toStreamInfo) preloadChecks.delete(toStreamInfo.id);
  });
  player.on("playbackSeeking", () => {
    preloadChecks.clear();
  });
  player.on("streamTeardownComplete", () => {
    preloadChecks.clear();
    for (const type of MEDIA_TYPES) lockedAtSelection[type] = locked;
  });
  return (lockedLadder) => {
    locked = lockedLadder;
    if (locked) for (const type of MEDIA_TYPES) lockedAtSelection[type] = locked;
    try {
      selectTracks();
      // dash.js cannot change the track of a preloaded period, but it preloads the period again after a seek.
      if ([...preloadChecks.values()].some((mustChange) => mustChange())) player.seek(player.time() + MIN_SEEK_SECONDS);
    } catch {
      // It throws until the stream is initialized.
    }
  };
}

function isMediaType(type: string | null): type is MediaType {
  return type === "video" || type === "audio";
}

/** Tracks with equal results have the same content. */
function describeContent({ lang, viewpoint, roles, accessibility }: MediaInfo): string {
  return JSON.stringify([lang, viewpoint, roles, accessibility]);
}
