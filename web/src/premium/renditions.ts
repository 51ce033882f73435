import type { LockedRendition } from "../types.js";

/** A top playlist or an MPD as a viewer without an entitlement gets it. */
export interface FreePlaylist {
  /** It is the source text itself if nothing has been removed. */
  text: string;
  /** What a viewer with an entitlement gets, if that is not the source text. */
  entitledText?: string;
  removed: LockedRendition[];
}

/** Returns the number in an optional attribute, or undefined. */
export function parseNumber(text: string | null | undefined): number | undefined {
  return Number(text) || undefined;
}
