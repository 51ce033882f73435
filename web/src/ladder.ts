// A player does not tell an adapter the URL of every rendition, and steering may change it. So an adapter identifies a
// rendition by what the top playlist declares.

export type MediaType = "video" | "audio";

/** A Representation of an MPD, or a variant of HLS, whose type is "video". */
export interface Rendition {
  type: MediaType;
  /** The attribute BANDWIDTH or `bandwidth`. */
  bitsPerSecond: number;
  /** Separated by commas, or empty if they are unknown. */
  codecs: string;
  isPremium: boolean;
}

/** Tells the premium renditions of a top playlist from the free ones. */
export class Ladder {
  constructor(
    readonly format?: "hls" | "dash",
    private readonly renditions: Rendition[] = [],
    /** For each type, a bit rate below which no rendition of that type has premium files of its own, or Infinity. */
    readonly limits: Record<MediaType, number> = { video: Infinity, audio: Infinity },
    /** The GROUP-ID of each HLS audio group whose default rendition is premium. */
    private readonly premiumAudioGroups: string[] = [],
  ) {}

  get hasPremium(): boolean {
    return this.renditions.some(({ isPremium }) => isPremium);
  }

  /** Whether a premium video rendition has a codec that a free one lacks. */
  get hasPremiumCodec(): boolean {
    const videos = this.renditions.filter(({ type }) => type === "video");
    return videos.some(
      ({ isPremium, codecs }) => isPremium && videos.some((other) => !other.isPremium && !hasCodecs(other, codecs)),
    );
  }

  /** Whether a variant with the audio groups `groups` needs the entitlement for its audio. */
  hasOnlyPremiumAudio(groups: (string | undefined)[]): boolean {
    return groups.length > 0 && groups.every((group = "") => this.premiumAudioGroups.includes(group));
  }

  /** Returns the highest bit rate of a free rendition, or 0. */
  findHighestFreeBitrate(type: MediaType): number {
    const free = this.renditions.filter((rendition) => rendition.type === type && !rendition.isPremium);
    return Math.max(0, ...free.map(({ bitsPerSecond }) => bitsPerSecond));
  }

  /** `codecs` decides between renditions of equal bit rates. An unknown bit rate is compared with the limit. */
  isPremium(type: MediaType, bitsPerSecond = 0, codecs = ""): boolean {
    const matches = this.renditions.filter((other) => other.type === type && other.bitsPerSecond === bitsPerSecond);
    if (matches.length === 0) return bitsPerSecond >= this.limits[type];
    const codecMatches = matches.filter((other) => hasCodecs(other, codecs));
    const flags = (codecMatches.length > 0 ? codecMatches : matches).map(({ isPremium }) => isPremium);
    // Audio of equal bit rates is in different languages, and a premium one must not lock the others.
    return type === "video" ? flags.includes(true) : !flags.includes(false);
  }
}

/** It compares only the start of each name, since players rewrite the profile and the level. */
function hasCodecs(rendition: Rendition, codecs: string): boolean {
  return codecs.split(",").every((codec) => rendition.codecs.includes(codec.trim().slice(0, 3)));
}
