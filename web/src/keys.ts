// The IV of a false key sets the first 16 bytes of each segment, from which the server of unsigned playlists can compose
// any video. So it may name only a kind of key that the title's own playlists have, or a key for whole advert files.
// `watch` has the same rule.
import type { Cdn } from "./cdn.js";
import { ManifestUnavailableError, OriginError } from "./errors.js";
import { decodeText, type Manifest, ROOT_PATH } from "./manifest.js";

/** A playlist of the title with a level admits the lower ones too. A player applies a key of the level `segment` itself. */
export const KEY_LEVELS = { none: 0, drm: 1, segment: 2 };

const END_OF_KEY = "#EXT-X-KEY:METHOD=NONE";
const ATTRIBUTE_LIST_PATTERN = /^#[\w-]+:(?:\s*[\w-]+=(?:"[^"]*"|[^",\s]*)(?:,|$))*$/;
const ATTRIBUTE_PATTERN = /[\w-]+=(?:"[^"]*"|[^",\s]*)/g;
/** With any other format, video.js applies a SAMPLE-AES key to whole segments. */
const DRM_FORMAT_PATTERN =
  /^KEYFORMAT="(com\.apple\.streamingkeydelivery|com\.microsoft\.playready|urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed)"$/;
/** The tags other than these that have a URI are removed by filterResponse, or name nothing that a key applies to. */
const MEDIA_TAG_PATTERN = /^#EXT-X-(?:MAP|PART|PRELOAD-HINT)(?![\w-])/;
/** Captures the integer part of the duration, its fraction and the title. */
const EXTINF_PATTERN = /^#EXTINF:\s*(\d*)(\.\d+)?[^,]*,?(.*)/;
const EMPTY_SEGMENT = { hasKey: false, hasRange: false, hasOtherPart: false };

/** Returns the highest of KEY_LEVELS that a player might find in a playlist or an MPD. */
export function getKeyLevel(text: string): number {
  if (text.includes("urn:mpeg:dash:sea")) return KEY_LEVELS.segment;
  return text.split(/[\r\n]/).reduce((level, line) => Math.max(level, getLineKeyLevel(line.trim())), KEY_LEVELS.none);
}

function getLineKeyLevel(line: string): number {
  if (!line.includes("EXT-X-KEY")) return KEY_LEVELS.none;
  const getAttribute = (name: string) => (line.startsWith("#EXT-X-KEY:") && findAttribute(line, name)) || "";
  if (getAttribute("METHOD") === "METHOD=NONE") return KEY_LEVELS.none;
  const isDrm =
    getAttribute("METHOD").startsWith("METHOD=SAMPLE-AES") && DRM_FORMAT_PATTERN.test(getAttribute("KEYFORMAT"));
  return isDrm ? KEY_LEVELS.drm : KEY_LEVELS.segment;
}

/** Returns the attribute `name` of a tag as "NAME=value", or undefined if players might read it differently. */
function findAttribute(line: string, name: string): string | undefined {
  if (!ATTRIBUTE_LIST_PATTERN.test(line) || line.split(`${name}=`).length !== 2) return undefined;
  return line.match(ATTRIBUTE_PATTERN)?.find((attribute) => attribute.startsWith(`${name}=`));
}

/**
 * Returns an HLS playlist in a form in which every player finds the same lines, if its keys apply only to whole files
 * whose URIs pass `isAdvert`. Otherwise it returns undefined.
 */
export function confineKeysToAdverts(text: string, isAdvert: (uri: string) => boolean): string | undefined {
  if (!/^\s*#EXTM3U/.test(text)) return undefined;
  const lines = normalizeLines(text);
  let [isKeyActive, hasAdvert] = [false, false];
  // Shaka applies a key to the earlier parts of its segment, and to a later init section of it despite END_OF_KEY.
  let segment = { ...EMPTY_SEGMENT };
  for (const line of lines) {
    if (line === END_OF_KEY) isKeyActive = false;
    else if (line.includes("EXT-X-KEY")) isKeyActive = segment.hasKey = true;
    segment.hasRange ||= line.startsWith("#EXT-X-BYTERANGE");
    const isTag = line.startsWith("#");
    if (!isTag || MEDIA_TAG_PATTERN.test(line)) {
      const uri = isTag ? findAttribute(line, "URI")?.match(/^URI="(.*)"$/)?.[1] : line;
      const isRange = segment.hasRange || (isTag && line.includes("BYTERANGE"));
      if (uri && !isRange && isAdvert(uri)) hasAdvert = true;
      else if (isKeyActive || (isTag && segment.hasKey)) return undefined;
      else segment.hasOtherPart ||= isTag && !line.startsWith("#EXT-X-MAP:");
    }
    if (segment.hasKey && segment.hasOtherPart) return undefined;
    if (!isTag) segment = { ...EMPTY_SEGMENT };
  }
  // Without the final line break, hls.js would take the title of a last EXTINF for a URI.
  return hasAdvert ? `${lines.join("\n")}\n` : undefined;
}

/** hls.js finds a URI or a tag after U+2028, U+2029 or a malformed duration, and Shaka takes an indented tag for a URI. */
function normalizeLines(text: string): string[] {
  const formatExtinf = (_: string, integer: string, fraction = "", title = "") =>
    `#EXTINF:${integer || 0}${fraction},${title}`;
  return text
    .replace(/[\u2028\u2029]/g, encodeURIComponent)
    .split(/[\r\n]/)
    .map((line) => line.trim().replace(EXTINF_PATTERN, formatExtinf))
    .map((line) => (line.startsWith("#EXT-X-KEY:") && getLineKeyLevel(line) === KEY_LEVELS.none ? END_OF_KEY : line))
    .filter((line) => line !== "");
}

/**
 * Resolves to the level that the playlists in the title's directory admit. It stops at `requiredLevel`.
 * They are not verified, because a CDN that alters them could also withhold them.
 */
export async function findTitleKeyLevel(manifest: Manifest, cdn: Cdn, requiredLevel: number): Promise<number> {
  const paths = [...(await manifest.listPlaylistPaths())];
  let [level, hasMediaPlaylist] = [KEY_LEVELS.none, false];
  // The first playlist is enough for most encrypted titles.
  for (const batch of [paths.slice(0, 1), paths.slice(1)]) {
    for (const text of await Promise.all(batch.map((path) => fetchPlaylist(manifest, cdn, path)))) {
      const hasDrm = /ContentProtection|#EXT-X-SESSION-KEY:/.test(text);
      level = Math.max(level, getKeyLevel(text), hasDrm ? KEY_LEVELS.drm : KEY_LEVELS.none);
      hasMediaPlaylist ||= /#EXTINF:|<(\w+:)?MPD\b/.test(text);
    }
    if (level >= requiredLevel) return level;
  }
  // Some CDNs serve media playlists only through a stitcher, and their encrypted titles must play.
  return hasMediaPlaylist ? level : KEY_LEVELS.segment;
}

/** Resolves to "" only if the CDN refuses the playlist `path`. Any other failure rejects. */
async function fetchPlaylist(manifest: Manifest, cdn: Cdn, path: string, isPremium = false): Promise<string> {
  try {
    return decodeText(await cdn.fetchManifestFile(path.split("/").map(encodeURIComponent).join("/"), false, isPremium));
  } catch (error) {
    if (!(error instanceof OriginError)) throw error;
    if (error instanceof ManifestUnavailableError) {
      if (error.status !== 0) throw error;
      // A refusal without CORS headers also has status 0. In an outage, this request fails too.
      await cdn.fetchManifestFile(ROOT_PATH, true);
    }
    // A CDN may guard the whole directory of a premium rendition, which may be the only encrypted one.
    return !isPremium && manifest.isPremiumTrack(path) ? fetchPlaylist(manifest, cdn, path, true) : "";
  }
}
