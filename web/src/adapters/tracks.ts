/** What identifies a track across a reload: its language, and whatever distinguishes the tracks of one language. */
export type TrackIdentity = [language: string | null | undefined, ...details: unknown[]];

/**
 * Returns the one of `tracks` that continues the viewer's `previous` track after a reload. It returns undefined if the
 * player's own choice `current` is as close, so that a premium rendition can replace a free one of the same content.
 */
export function findContinuation<Track>(
  tracks: Track[],
  current: Track | null | undefined,
  previous: Track | null | undefined,
  identify: (track: Track) => TrackIdentity,
): Track | undefined {
  if (!previous) return undefined;
  const expected = identify(previous);
  const isEqual = (track: Track) => JSON.stringify(identify(track)) === JSON.stringify(expected);
  const hasLanguage = (track: Track) => identify(track)[0] === expected[0];
  const isMatch = tracks.some(isEqual) ? isEqual : hasLanguage;
  return current && isMatch(current) ? undefined : tracks.find(isMatch);
}
