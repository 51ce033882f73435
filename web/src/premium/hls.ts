// Removes the premium renditions from a multivariant playlist. internal/media/playlist/premium.go has the same rule.
import { defineVariables, expandVariables, getValue } from "../keys.js";
import type { LockedRendition } from "../types.js";
import { type FreePlaylist, parseNumber } from "./renditions.js";

const VARIANT_TAG = "#EXT-X-STREAM-INF:";
const MEDIA_TAG = "#EXT-X-MEDIA:";
const TRICK_PLAY_PATTERN = /^#EXT-X-(I-FRAME|IMAGE)-STREAM-INF:/;
/** The attributes by which a variant names the groups without which it cannot play. */
const REQUIRED_GROUP_TYPES = ["AUDIO", "VIDEO"];
const AUDIO_CODEC_PATTERN = /^(mp4a|ac-[34]|ec-3|opus|flac|alac|dts|mh[am]1)/i;

/** A tag that names a media playlist. */
interface Entry {
  /** The tag, with its variables expanded. */
  tag: string;
  /** The indexes of the tag's line and, for a variant, of its URI. */
  lineIndexes: [number, ...number[]];
  isPremium: boolean;
}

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
  const media = entries.filter(({ tag }) => tag.startsWith(MEDIA_TAG));
  const variants = entries.filter(({ tag }) => tag.startsWith(VARIANT_TAG));
  const keptVariants = selectVariants(variants, media);
  if (keptVariants.length === 0 || !entries.some(({ isPremium }) => isPremium))
    return { text: source, removed: [], removedAudioGroups: [] };

  const hasRemovedGroup = ({ tag }: Entry) => {
    const usesGroup = (variant: Entry) => getValue(variant.tag, getValue(tag, "TYPE")) === getValue(tag, "GROUP-ID");
    return variants.some(usesGroup) && !keptVariants.some(usesGroup);
  };
  const isRemoved = (entry: Entry) =>
    entry.tag.startsWith(VARIANT_TAG)
      ? !keptVariants.includes(entry)
      : entry.isPremium || (entry.tag.startsWith(MEDIA_TAG) && hasRemovedGroup(entry));
  const removed = entries.filter(isRemoved);
  const removedIndexes = new Set(([] as number[]).concat(...removed.map(({ lineIndexes }) => lineIndexes)));
  // A variant plays without its subtitles, but it must not name a group that has no member.
  for (const variant of keptVariants) {
    const subtitles = listMembers(variant, "SUBTITLES", media);
    const [index] = variant.lineIndexes;
    if (subtitles.length > 0 && subtitles.every(isRemoved))
      lines[index] = lines[index]?.replace(/,\s*SUBTITLES="[^"]*"|SUBTITLES="[^"]*",/, "") ?? "";
  }
  return {
    text: lines.filter((_, index) => !removedIndexes.has(index)).join("\n"),
    removed: removed.filter(({ tag, isPremium }) => isPremium && !TRICK_PLAY_PATTERN.test(tag)).map(describeEntry),
    removedAudioGroups: media
      .filter((entry) => getValue(entry.tag, "TYPE") === "AUDIO" && hasRemovedGroup(entry))
      .map(({ tag }) => getValue(tag, "GROUP-ID")),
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
    if (line.startsWith(VARIANT_TAG)) {
      variant = { tag: line, lineIndexes: [index], isPremium: false };
      entries.push(variant);
    } else if (line.startsWith(MEDIA_TAG) || TRICK_PLAY_PATTERN.test(line)) {
      const uri = getValue(line, "URI");
      entries.push({ tag: line, lineIndexes: [index], isPremium: uri !== "" && isPremiumPlaylist(uri) });
    } else if (variant && line !== "" && !line.startsWith("#")) {
      variant.lineIndexes.push(index);
      variant.isPremium = isPremiumPlaylist(line);
      variant = undefined;
    }
  });
  return entries;
}

/** Returns the renditions of the group that `variant` names in its attribute `type`. */
function listMembers(variant: Entry, type: string, media: Entry[]): Entry[] {
  const group = getValue(variant.tag, type);
  return media.filter(({ tag }) => getValue(tag, "TYPE") === type && getValue(tag, "GROUP-ID") === group);
}

/** Returns the variants that remain, or none if the title would lose its picture or its sound. */
function selectVariants(variants: Entry[], media: Entry[]): Entry[] {
  const selectByGroups = (isUsable: (members: Entry[]) => boolean) => {
    const selected = variants.filter((variant) => {
      const groups = REQUIRED_GROUP_TYPES.map((type) => listMembers(variant, type, media));
      return !variant.isPremium && groups.every((members) => members.length === 0 || isUsable(members));
    });
    return selected.some(hasVideo) === variants.some(hasVideo) ? selected : [];
  };
  // In a group whose default is premium, a player would fall back to another language or to a commentary. So such a
  // group remains only if no other does.
  const findDefault = (members: Entry[]) => members.find(({ tag }) => getValue(tag, "DEFAULT") === "YES") ?? members[0];
  const preferred = selectByGroups((members) => !findDefault(members)?.isPremium);
  return preferred.length > 0 ? preferred : selectByGroups((members) => members.some(({ isPremium }) => !isPremium));
}

function hasVideo({ tag }: Entry): boolean {
  return !getValue(tag, "CODECS")
    .split(",")
    .every((codec) => AUDIO_CODEC_PATTERN.test(codec.trim()));
}

function describeEntry(entry: Entry): LockedRendition {
  const { tag } = entry;
  const variantType = hasVideo(entry) ? "video" : "audio";
  return {
    type: (getValue(tag, "TYPE").toLowerCase() || variantType) as LockedRendition["type"],
    bitsPerSecond: parseNumber(getValue(tag, "BANDWIDTH")),
    height: parseNumber(getValue(tag, "RESOLUTION").split("x")[1]),
    language: getValue(tag, "LANGUAGE") || undefined,
  };
}
