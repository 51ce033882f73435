// Removes the premium renditions from a multivariant playlist. internal/media/playlist/premium.go has the same rule.
import { defineVariables, expandVariables, parseAttributes } from "../keys.js";
import type { LockedRendition } from "../types.js";
import { type FreePlaylist, parseNumber } from "./renditions.js";

const KINDS_BY_TAG: Partial<Record<string, Entry["kind"]>> = {
  "#EXT-X-STREAM-INF": "variant",
  "#EXT-X-MEDIA": "media",
  "#EXT-X-I-FRAME-STREAM-INF": "trick play",
  "#EXT-X-IMAGE-STREAM-INF": "trick play",
};
/** The attributes by which a variant names the groups without which it cannot play. */
const REQUIRED_GROUP_TYPES = ["AUDIO", "VIDEO"];
const GROUP_TYPES = [...REQUIRED_GROUP_TYPES, "SUBTITLES", "CLOSED-CAPTIONS"];
const AUDIO_CODEC_PATTERN = /^(mp4a|ac-[34]|ec-3|opus|flac|alac|dts|mh[am]1)/i;

/** A tag that names a media playlist. */
interface Entry {
  kind: "variant" | "media" | "trick play";
  /** The values have no quotes, and their variables are expanded. */
  attributes: Partial<Record<string, string>>;
  /** The indexes of the tag's line and, for a variant, of its URI. */
  lineIndexes: [number, ...number[]];
  isPremium: boolean;
}

/** Returns the renditions of the group that `variant` names in its attribute `type`. */
type ListMembers = (variant: Entry, type: string) => Entry[];

export interface FreeHlsPlaylist extends FreePlaylist {
  /** The GROUP-ID of each audio group that has been removed as a whole. */
  removedAudioGroups: string[];
}

/** Filters the playlist `source` at `url`. It stays as it is if no free variant could play. */
export function removePremiumVariants(
  source: string,
  url: string,
  isPremiumPlaylist: (uri: string) => boolean,
): FreeHlsPlaylist {
  const lines = source.split("\n");
  const entries = listEntries(source, url, isPremiumPlaylist);
  const variants = entries.filter(({ kind }) => kind === "variant");
  const listMembers = indexGroups(entries);
  const keptVariants = selectVariants(variants, listMembers);
  if (keptVariants.length === 0 || !entries.some(({ isPremium }) => isPremium))
    return { text: source, removed: [], removedAudioGroups: [] };

  // Each variant leaves with its groups, unless a variant that remains names them too.
  const listNeeded = (variant: Entry) => [variant].concat(...GROUP_TYPES.map((type) => listMembers(variant, type)));
  const unused = new Set<Entry>();
  for (const variant of variants) for (const entry of listNeeded(variant)) unused.add(entry);
  for (const variant of keptVariants) for (const entry of listNeeded(variant)) unused.delete(entry);
  const isRemoved = (entry: Entry) => entry.isPremium || unused.has(entry);
  const removedIndexes = new Set<number>();
  for (const { lineIndexes } of entries.filter(isRemoved)) for (const index of lineIndexes) removedIndexes.add(index);
  // A variant plays without its subtitles, but it must not name a group that has no member.
  for (const variant of keptVariants) {
    const subtitles = listMembers(variant, "SUBTITLES");
    const [index] = variant.lineIndexes;
    if (subtitles.length > 0 && subtitles.every(isRemoved))
      lines[index] = lines[index]?.replace(/,\s*SUBTITLES="[^"]*"|SUBTITLES="[^"]*",/, "") ?? "";
  }
  return {
    text: lines.filter((_, index) => !removedIndexes.has(index)).join("\n"),
    removed: entries.filter(({ kind, isPremium }) => isPremium && kind !== "trick play").map(describeEntry),
    removedAudioGroups: [...unused]
      .filter(({ attributes }) => attributes.TYPE === "AUDIO")
      .map(({ attributes }) => attributes["GROUP-ID"] ?? ""),
  };
}

function listEntries(source: string, url: string, isPremiumPlaylist: (uri: string) => boolean): Entry[] {
  const variables = new Map<string, string>();
  defineVariables(source, url, variables);
  const entries: Entry[] = [];
  /** The variant whose URI has yet to follow. */
  let variant: Entry | undefined;
  source.split("\n").forEach((writtenLine, index) => {
    const line = expandVariables(writtenLine.trim(), variables);
    const kind = line.startsWith("#") && KINDS_BY_TAG[line.replace(/:.*/, "")];
    if (kind) {
      const attributes: Entry["attributes"] = {};
      parseAttributes(line).forEach((value, name) => (attributes[name] = value.replace(/"/g, "")));
      const isPremium = attributes.URI !== undefined && isPremiumPlaylist(attributes.URI);
      const entry: Entry = { kind, attributes, lineIndexes: [index], isPremium };
      entries.push(entry);
      if (kind === "variant") variant = entry;
    } else if (variant && line !== "" && !line.startsWith("#")) {
      variant.lineIndexes.push(index);
      variant.isPremium = isPremiumPlaylist(line);
      variant = undefined;
    }
  });
  return entries;
}

function indexGroups(entries: Entry[]): ListMembers {
  const groups = new Map<string, Entry[]>();
  for (const entry of entries.filter(({ kind }) => kind === "media")) {
    const key = [entry.attributes.TYPE, entry.attributes["GROUP-ID"]].join();
    groups.set(key, [...(groups.get(key) ?? []), entry]);
  }
  return ({ attributes }, type) => groups.get([type, attributes[type]].join()) ?? [];
}

/** Returns the variants that remain, or none if the title would lose its picture or its sound. */
function selectVariants(variants: Entry[], listMembers: ListMembers): Entry[] {
  const selectByGroups = (isUsable: (members: Entry[]) => boolean) => {
    const selected = variants.filter((variant) => {
      const groups = REQUIRED_GROUP_TYPES.map((type) => listMembers(variant, type));
      return !variant.isPremium && groups.every((members) => members.length === 0 || isUsable(members));
    });
    return selected.some(hasVideo) === variants.some(hasVideo) ? selected : [];
  };
  // In a group whose default is premium, a player would fall back to another language or to a commentary. So such a
  // group remains only if no other does.
  const findDefault = (members: Entry[]) =>
    members.find(({ attributes }) => attributes.DEFAULT === "YES") ?? members[0];
  const preferred = selectByGroups((members) => !findDefault(members)?.isPremium);
  return preferred.length > 0 ? preferred : selectByGroups((members) => members.some(({ isPremium }) => !isPremium));
}

function hasVideo({ attributes: { CODECS: codecs = "" } }: Entry): boolean {
  return !codecs.split(",").every((codec) => AUDIO_CODEC_PATTERN.test(codec.trim()));
}

function describeEntry(entry: Entry): LockedRendition {
  const { attributes } = entry;
  const variantType = hasVideo(entry) ? "video" : "audio";
  return {
    type: (attributes.TYPE?.toLowerCase() ?? variantType) as LockedRendition["type"],
    bitsPerSecond: parseNumber(attributes.BANDWIDTH),
    height: parseNumber(attributes.RESOLUTION?.split("x")[1]),
    language: attributes.LANGUAGE,
  };
}
