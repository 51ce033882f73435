// In CBC, the IV sets 16 bytes of the plaintext, so whoever writes key tags can compose any video from verified bytes.
// A player therefore gets no key tag of a stitcher. The encrypted segments must be a subsequence of one signed playlist,
// whose key tags are written for them with one URI of the stitcher for each signed URI. That leaves the stitcher only the
// choice of the keys, which a key server has too. internal/media/playlist/keys.go has the same rule.
import { describeUri } from "./errors.js";
import { ChunkpayError } from "./types.js";

const IDENTITY_FORMAT = '"identity"';
const END_OF_LIST = "#EXT-X-ENDLIST";
const ATTRIBUTE_PATTERN = /([\w.-]+)=("[^"]*"|[^",\s]*)/g;
/** These tags are written anew or omitted, because players combine them with keys in different ways. */
const REPLACED_TAG_PATTERN = /EXTINF|EXT-X-(KEY|MAP|BYTERANGE|MEDIA-SEQUENCE|SKIP|PART|PRELOAD-HINT|STREAM-INF)/;

/** A key tag. Its fields are as written, with quotes. */
interface Key {
  format: string;
  uri: string;
  /** All but the URI. */
  attributes: string;
  /** Whether the IV is the media sequence number. */
  needsIv: boolean;
}

/** A segment or an init section, with the keys that are in effect for it. */
interface Media {
  url: URL;
  /** Identifies what `url` names. */
  file: string;
  /** "LENGTH@OFFSET", or empty for the whole file. */
  range: string;
  duration: string;
  keys: Key[];
  sequenceNumber: number;
  init?: Media;
}

/** The segments of an HLS playlist, and its other lines. */
export type KeyedPlaylist = (Media | string)[];

/** Returns lines that no player divides further. hls.js would end one at U+2028 and U+2029. */
function splitLines(text: string): string[] {
  const lines = text.replace(/[\u2028\u2029]/g, encodeURIComponent).split(/[\r\n]/);
  return lines.map((line) => line.trim()).filter((line) => line !== "");
}

export function parseAttributes(line: string): Map<string, string> {
  const attributes = new Map<string, string>();
  line.replace(ATTRIBUTE_PATTERN, (match, name: string, value: string) => (attributes.set(name, value), match));
  return attributes;
}

export function getValue(line: string, name: string): string {
  return parseAttributes(line).get(name)?.replace(/"/g, "") ?? "";
}

/** Adds the variables that the playlist at `url` defines to `variables`, which thus holds those that a later one imports. */
export function defineVariables(text: string, url: string, variables: Map<string, string>): void {
  for (const line of text.match(/#EXT-X-DEFINE:.*/g) ?? []) {
    const parameter = getValue(line, "QUERYPARAM");
    const value = parameter ? new URL(url).searchParams.get(parameter) : getValue(line, "VALUE");
    if (value !== null) variables.set(parameter || getValue(line, "NAME"), value);
  }
}

/** A reference to an undefined variable stays as it is. */
export function expandVariables(text: string, variables: Map<string, string>): string {
  return text.replace(/\{\$([\w-]+)\}/g, (match, name: string) => variables.get(name) ?? match);
}

/** Finds the keys of each segment. `identifyFile` returns equal strings only for URLs of the same file. */
export function listKeys(
  text: string,
  playlistUrl: string,
  identifyFile: (url: URL) => string,
  variables = new Map<string, string>(),
): KeyedPlaylist {
  defineVariables(text, playlistUrl, variables);
  const locateMedia = (uri: string) => {
    const expanded = expandVariables(uri, variables);
    // No variable may remain, since the player would request another URL than the one that has been identified.
    const url = new URL(expanded.replace(/\{\$/g, "%7B$$"), playlistUrl);
    return { url, file: identifyFile(url) };
  };
  let rangeEnd = 0;
  const parseRange = (value: string, defaultOffset: number) => {
    const [, size, offset = defaultOffset] = /(\d+)(?:@(\d+))?/.exec(value) ?? [];
    return size ? `${Number(size)}@${Number(offset)}` : "";
  };
  const next: Omit<Media, "url" | "file"> = { range: "", duration: "0", keys: [], sequenceNumber: 0 };
  return splitLines(text).map((line) => {
    if (!line.startsWith("#")) {
      const segment = { ...next, ...locateMedia(line) };
      rangeEnd = next.range.split("@").reduce((sum, part) => sum + Number(part), 0);
      [next.range, next.sequenceNumber] = ["", next.sequenceNumber + 1];
      return segment;
    }
    const [tag, value = ""] = line.split(":");
    if (tag === "#EXTINF") next.duration = /\d*\.?\d+/.exec(value)?.[0] ?? "0";
    if (tag === "#EXT-X-BYTERANGE") next.range = parseRange(value, rangeEnd);
    if (tag === "#EXT-X-MEDIA-SEQUENCE") next.sequenceNumber = Number(value) || 0;
    if (tag === "#EXT-X-KEY") next.keys = addKey(next.keys, line);
    if (tag === "#EXT-X-MAP") {
      const range = parseRange(getValue(line, "BYTERANGE"), 0);
      next.init = { ...next, ...locateMedia(getValue(line, "URI")), range, init: undefined };
    }
    return line;
  });
}

/** Returns the keys that are in effect after the tag `line`. A key replaces only that of its own format. */
function addKey(keys: Key[], line: string): Key[] {
  const values = parseAttributes(line);
  const [method = "", format = IDENTITY_FORMAT, uri = ""] = ["METHOD", "KEYFORMAT", "URI"].map((name) =>
    values.get(name),
  );
  if (method === "NONE") return [];
  values.delete("URI");
  const attributes = Array.from(values, (attribute) => attribute.join("=")).join();
  // A DRM system has the IV in the licence or the media, and GCM has it in the segment.
  const needsIv =
    !values.has("IV") && method !== "AES-256-GCM" && (format === IDENTITY_FORMAT || method.startsWith("AES-"));
  return [...keys.filter((key) => key.format !== format), { format, uri, attributes, needsIv }];
}

export function listEncrypted(playlist: KeyedPlaylist): Media[] {
  return playlist.filter((item) => typeof item !== "string").filter(({ keys }) => keys.length > 0);
}

/** Returns `text` without the lines in which a player might find a key tag. */
export function removeKeys(text: string): string {
  return formatLines(splitLines(text).filter((line) => !line.includes("EXT-X-KEY")));
}

/** Returns `stitched` with the key tags of `signed`, or undefined if that does not encrypt its first encrypted segment. */
export function applySignedKeys(stitched: KeyedPlaylist, signed: KeyedPlaylist): string | undefined {
  const [writer, candidates] = [new KeyWriter(), listEncrypted(signed)];
  let nextIndex = 0;
  for (const item of stitched) {
    if (typeof item === "string") {
      if (!REPLACED_TAG_PATTERN.test(item)) writer.lines.push(item);
    } else if (item.keys.length === 0) writer.writeSegment(item, undefined);
    else {
      const isFirst = nextIndex === 0;
      while (nextIndex < candidates.length && !isSameMedia(item, candidates[nextIndex])) nextIndex++;
      const original = candidates[nextIndex++];
      if (!original && isFirst) return undefined;
      // Each reload of a playlist could repeat a segment with another key.
      if (isFirst && !stitched.includes(END_OF_LIST) && !stitched.includes("#EXT-X-PLAYLIST-TYPE:VOD"))
        refuseKey(item, `its playlist has no ${END_OF_LIST}`);
      if (!original) refuseKey(item, "is not a later encrypted segment of the signed playlist");
      const added = item.keys.find((key) => !findKey(original.keys, key));
      if (added) refuseKey(item, `the signed playlist does not give it KEYFORMAT=${added.format}`);
      if ([...original.keys, ...(original.init?.keys ?? [])].some(({ attributes }) => attributes.includes("{$")))
        refuseKey(item, "the signed key has a variable outside its URI");
      writer.writeSegment(item, original);
    }
  }
  if (!stitched.includes(END_OF_LIST)) writer.lines.push(END_OF_LIST);
  return formatLines(writer.lines);
}

export function refuseKey({ url }: Media, reason: string): never {
  throw new ChunkpayError("not_listed", `${describeUri(url.href)} has a key, but ${reason}`);
}

function formatLines(lines: string[]): string {
  return `${lines.join("\n")}\n`;
}

function findKey(keys: Key[], { format }: Key): Key | undefined {
  return keys.find((key) => key.format === format);
}

function isSameMedia(left: Media | undefined, right: Media | undefined): boolean {
  if (!left || !right) return left === right;
  return left.file === right.file && left.range === right.range && isSameMedia(left.init, right.init);
}

/** Writes segments in a form in which all players apply the same keys to the same bytes. */
class KeyWriter {
  readonly lines: string[] = [];
  /** The stitcher's first URI for each signed format and URI. */
  readonly #uris = new Map<string, string>();
  /** These are in effect at the end of `lines`. */
  #keys: Key[] = [];
  #init: Media | undefined;
  #initKeys: Key[] = [];

  /** Writes a stitched segment with the keys of `original`. */
  writeSegment(segment: Media, original: Media | undefined): void {
    const { init, duration, range, url } = segment;
    const keys = this.#mergeKeys(segment, original);
    const initKeys = init ? this.#mergeKeys(init, original?.init) : [];
    if (init && (init !== this.#init || !areSameKeys(initKeys, this.#initKeys))) {
      // Shaka looks for the keys of an init section only among the tags of its first segment.
      this.#writeKeys(initKeys);
      this.lines.push(`#EXT-X-MAP:URI="${init.url.href}"${init.range && `,BYTERANGE="${init.range}"`}`);
      [this.#init, this.#initKeys] = [init, initKeys];
    }
    if (!areSameKeys(keys, this.#keys)) this.#writeKeys(keys);
    this.lines.push(`#EXTINF:${duration},`, ...(range ? [`#EXT-X-BYTERANGE:${range}`] : []), url.href);
  }

  /** Returns the keys of `original` in the formats that `stitched` has, with the stitcher's URIs and explicit IVs. */
  #mergeKeys(stitched: Media, original: Media | undefined): Key[] {
    const iv = `,IV=0x${original?.sequenceNumber.toString(16).padStart(32, "0")}`;
    const keys = original?.keys.filter((key) => findKey(stitched.keys, key)) ?? [];
    return keys.map((key) => {
      const name = `${key.format}\n${key.uri}`;
      const uri = this.#uris.get(name) || findKey(stitched.keys, key)?.uri || '""';
      this.#uris.set(name, uri);
      return { ...key, uri, attributes: key.attributes + (key.needsIv ? iv : "") };
    });
  }

  #writeKeys(keys: Key[]): void {
    if (this.#keys.some((key) => !findKey(keys, key))) this.lines.push("#EXT-X-KEY:METHOD=NONE");
    // The URI is last, since some players search the whole line for an attribute.
    for (const { attributes, uri } of keys) this.lines.push(`#EXT-X-KEY:${attributes},URI=${uri}`);
    this.#keys = keys;
  }
}

function areSameKeys(left: Key[], right: Key[]): boolean {
  return JSON.stringify(left) === JSON.stringify(right);
}
