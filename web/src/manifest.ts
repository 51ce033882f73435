// A reader of version 1 of the manifest, which the Go package manifest defines. With it, playback does not depend on the
// WebAssembly module. It decodes only bytes whose signature or hash it has checked.
import { type Bytes, computeHash, createVerifier } from "./crypto.js";
import type { ByteRange } from "./player.js";
import { ChunkpayError } from "./types.js";

export const ROOT_PATH = "chunkpay.manifest";
const PAGE_DIRECTORY = "chunkpay.pages";
const KEY_TABLE_PREFIX = `${PAGE_DIRECTORY}/keys-`;
const MAGIC = "chunkpay manifest\n";
const VERSION = 1;
const [HASH_BYTES, SIGNATURE_BYTES] = [32, 64];
/** The number of bytes of a page's hash that name its file. */
const PAGE_NAME_BYTES = 16;
/** The number of chunks in every page but the last of a track. */
const PAGE_LENGTH = 256;
/** The prefix of the name of a track that declares a URL of the title's directory. */
const BASE_PREFIX = "base:";
/** Matches the name of the last track if that holds the publication number, and the ID of the title's content. */
const PUBLICATION_PATTERN = /^publication:(\d+):([0-9a-f]{64})$/;
const TRACK_KINDS = [undefined, "video", "audio", "subtitles", "auxiliary"] as const;

/** Returns a file of the manifest, which is not yet verified. With `isStale`, it bypasses the browser's cache. */
export type FetchFile = (path: string, isStale: boolean) => Promise<Bytes>;

interface Position {
  path: string;
  offset: number;
}

export interface Chunk extends Position {
  track: Track;
  /** The index in the track. */
  index: number;
  size: number;
  fileSize: number;
  /** The play time of the chunk's segment. */
  startSeconds: number;
  hash: Bytes;
}

export interface Track {
  index: number;
  name: string;
  kind: (typeof TRACK_KINDS)[number];
  isPremium: boolean;
  /** The mean rate. */
  bytesPerMs: number;
  pages: Page[];
}

interface Page {
  track: Track;
  firstChunkIndex: number;
  /** The path of the page's file. */
  path: string;
  hash: Bytes;
  /** The inclusive bounds of the bytes that the page's chunks cover. */
  lowest: Position;
  highest: Position;
  /** Empty unless the page is inside the root. */
  inlineData: Bytes;
  loading?: Promise<{ data: Bytes; chunks: Chunk[] }>;
}

/** A verified manifest. */
export class Manifest {
  readonly #pages: Page[];

  private constructor(
    readonly root: Bytes,
    /** The path of the top playlist. */
    readonly entry: string,
    private readonly tracks: Track[],
    private readonly fetchFile: FetchFile,
  ) {
    this.#pages = ([] as Page[]).concat(...tracks.map((track) => track.pages));
  }

  /** Reads the root, and checks that one of `publisherKeys` signed it for `title`. */
  static async open(fetchFile: FetchFile, title: string, publisherKeys: Bytes[], isStale: boolean): Promise<Manifest> {
    const [root, ...verifiers] = await Promise.all([
      fetchFile(ROOT_PATH, isStale),
      ...publisherKeys.map(createVerifier),
    ]);
    const [signed, signature] = [root.subarray(0, -SIGNATURE_BYTES), root.subarray(-SIGNATURE_BYTES)];
    if (signed.length < MAGIC.length + 2 || decodeText(signed.subarray(0, MAGIC.length)) !== MAGIC) {
      throw new ChunkpayError("integrity", `${ROOT_PATH} has ${root.length} bytes and no manifest header`);
    }
    const decoder = new Decoder(signed.subarray(MAGIC.length));
    const version = decoder.readInteger(2);
    if (version !== VERSION) {
      throw new ChunkpayError("unsupported_version", `${ROOT_PATH} is of version ${version}, expected ${VERSION}`);
    }
    if (!(await Promise.all(verifiers.map(async (verify) => verify(signed, signature)))).includes(true)) {
      throw new ChunkpayError("integrity", `no publisher key signed ${ROOT_PATH}`);
    }
    const [name, entry] = [decoder.readString(), decoder.readString()];
    if (name !== title) {
      throw new ChunkpayError("integrity", `${ROOT_PATH} is signed for title ${name}, expected ${title}`);
    }
    const tracks = decoder.readList((index) => decodeTrack(decoder, index));
    return new Manifest(root, entry, tracks, fetchFile);
  }

  /** The URL references of the directories in which the signed playlists name the title's files. */
  get baseUrls(): string[] {
    return this.tracks
      .filter(({ name }) => name.startsWith(BASE_PREFIX))
      .map(({ name }) => name.slice(BASE_PREFIX.length));
  }

  /** It is higher for a later publication, and 0 for one of release 0.5.0 or earlier. */
  get publicationNumber(): number {
    return Number(this.#publicationLabel?.[1] ?? 0);
  }

  get #publicationLabel(): RegExpExecArray | null {
    const last = this.tracks[this.tracks.length - 1];
    return last?.kind === "auxiliary" ? PUBLICATION_PATTERN.exec(last.name) : null;
  }

  /** Whether both list the same chunks, whatever their publication numbers are. */
  hasSameContent(other: Manifest): boolean {
    const id = this.#publicationLabel?.[2];
    return id === undefined ? areEqual(this.root, other.root) : id === other.#publicationLabel?.[2];
  }

  get hasPremiumTrack(): boolean {
    return this.tracks.some((track) => track.isPremium);
  }

  /** `name` is the path of a media playlist, "MPD_PATH#ID" or "MPD_PATH#ID period=NUMBER". */
  isPremiumTrack(name: string): boolean {
    return this.tracks.some((track) => track.isPremium && track.name === name);
  }

  /** Whether a media playlist is in `directory`, which is empty or ends with "/". */
  hasPlaylistIn(directory: string): boolean {
    return this.tracks.some(({ name, kind }) => kind !== "auxiliary" && getDirectory(name) === directory);
  }

  /** Whether any of `paths` is a premium file. */
  async hasPremiumFile(paths: string[]): Promise<boolean> {
    return (await Promise.all(paths.map((path) => this.isPremiumFile(path)))).includes(true);
  }

  /** Whether any byte of the file `path` is in a premium track. */
  isPremiumFile(path: string): Promise<boolean> {
    return this.#hasChunkIn(path, (track) => track.isPremium);
  }

  /** Whether a premium rendition may need `path`. The manifest does not tell whose an init section is. */
  async mayPremiumNeed(path: string): Promise<boolean> {
    const isFree = ({ isPremium, kind }: Track) => !isPremium && kind !== "auxiliary";
    if (!this.hasPremiumTrack || this.tracks.some((track) => isFree(track) && track.name === path)) return false;
    return (await this.isPremiumFile(path)) || !(await this.#hasChunkIn(path, isFree));
  }

  async #hasChunkIn(path: string, isMatch: (track: Track) => boolean): Promise<boolean> {
    for (const page of this.#findPages(path, { start: 0, end: Infinity })) {
      if (isMatch(page.track) && (await this.#loadPage(page)).chunks.some((chunk) => chunk.path === path)) return true;
    }
    return false;
  }

  /** Returns the paths of the key tables, or of the HLS playlists if there are none. That of `firstTrack` is the first. */
  async listSignedKeyPaths(firstTrack: Track | undefined): Promise<Set<string>> {
    const renditions = this.tracks.filter(({ kind, name }) => kind !== "auxiliary" && !name.includes("#"));
    const playlists = renditions.map(({ name }) => name);
    const tables: string[] = [];
    for (const page of this.#pages.filter(({ track }) => track.kind === "auxiliary")) {
      for (const { path } of (await this.#loadPage(page)).chunks) {
        if (path.startsWith(KEY_TABLE_PREFIX)) tables.push(path);
        else if (/\.m3u8$/i.test(path)) playlists.push(path);
      }
    }
    const paths = tables.length > 0 ? tables : playlists;
    const isFirst = (path: string) =>
      path === firstTrack?.name || path.startsWith(`${KEY_TABLE_PREFIX}${firstTrack?.index}-`);
    return new Set([...paths.filter(isFirst), ...paths]);
  }

  /** Starts to load the first page of the track `name`, if there is one. */
  prefetchTrack(name: string): void {
    const page = this.tracks.find((track) => track.name === name)?.pages[0];
    if (page) this.#loadPage(page).catch(() => undefined);
  }

  /** Returns the verified root, or a verified page. */
  async readFile(path: string): Promise<Bytes> {
    if (path === ROOT_PATH) return this.root;
    const page = this.#pages.find((page) => page.path === path);
    if (!page) throw new Error(`${path} is not a file of the manifest`);
    return (await this.#loadPage(page)).data;
  }

  /** Returns the chunks, which may overlap, that cover the part of `range` inside the file `path`, or none if it is unlisted. */
  async findChunks(path: string, range: ByteRange): Promise<Chunk[]> {
    const chunks: Chunk[] = [];
    for (let offset = range.start; offset < Math.min(range.end, chunks[0]?.fileSize ?? Infinity);) {
      const isMatch = (chunk: Chunk) => chunk.offset <= offset && offset < chunk.offset + chunk.size;
      const chunk = await this.#findChunk(path, { start: offset, end: offset + 1 }, isMatch);
      if (!chunk) return [];
      chunks.push(chunk);
      offset = chunk.offset + chunk.size;
    }
    return chunks;
  }

  /** Whether this manifest lists the same bytes as `chunk` of another, in a file of the same size. */
  async hasChunk({ path, offset, size, fileSize, hash }: Chunk): Promise<boolean> {
    const isMatch = (chunk: Chunk) =>
      chunk.offset === offset && chunk.fileSize === fileSize && areEqual(chunk.hash, hash);
    return (await this.#findChunk(path, { start: offset, end: offset + size }, isMatch)) !== undefined;
  }

  /** Whether a chunk starts or ends at `offset` in the file `path`. The chunk of a label, which has one byte, does not count. */
  async isChunkBoundary(path: string, offset: number): Promise<boolean> {
    const isMatch = (chunk: Chunk) => chunk.size > 1 && [chunk.offset, chunk.offset + chunk.size].includes(offset);
    return (await this.#findChunk(path, { start: offset - 1, end: offset + 1 }, isMatch)) !== undefined;
  }

  /** Returns a chunk of the file `path` for which `isMatch` holds. It searches the pages that may cover a byte of `range`. */
  async #findChunk(path: string, range: ByteRange, isMatch: (chunk: Chunk) => boolean): Promise<Chunk | undefined> {
    const pages = this.#findPages(path, range);
    // The bounds of pages overlap, so those that need no request are searched first.
    const isAvailable = (page: Page) => page.loading !== undefined || page.inlineData.length > 0;
    for (const page of [...pages.filter(isAvailable), ...pages.filter((page) => !isAvailable(page))]) {
      const chunk = (await this.#loadPage(page)).chunks.find((chunk) => chunk.path === path && isMatch(chunk));
      if (chunk) return chunk;
    }
    return undefined;
  }

  #findPages(path: string, { start, end }: ByteRange): Page[] {
    return this.#pages.filter(
      ({ lowest, highest }) =>
        comparePositions({ path, offset: end }, lowest) > 0 && comparePositions({ path, offset: start }, highest) <= 0,
    );
  }

  #loadPage(page: Page): Promise<{ data: Bytes; chunks: Chunk[] }> {
    return (page.loading ??= this.#fetchPage(page).then(
      (data) => ({ data, chunks: decodePage(data, page) }),
      (error: unknown) => {
        delete page.loading;
        throw error;
      },
    ));
  }

  async #fetchPage({ path, hash, inlineData }: Page): Promise<Bytes> {
    if (inlineData.length > 0) return inlineData;
    for (const isStale of [false, true]) {
      const data = await this.fetchFile(path, isStale);
      if (areEqual(await computeHash(data), hash)) return data;
    }
    throw new ChunkpayError("integrity", `${path} does not match the signed manifest`);
  }
}

/** Rejects unless `data` is `chunk`. */
export async function verifyChunk({ path, offset, size, hash }: Chunk, data: Bytes): Promise<void> {
  if (!areEqual(await computeHash(data), hash)) {
    throw new ChunkpayError(
      "integrity",
      `${path}, ${size} bytes at offset ${offset}, does not match the signed manifest`,
    );
  }
}

/** Rejects unless `data` is the file that `chunks` cover. */
export async function verifyFile(chunks: [Chunk, ...Chunk[]], data: Bytes): Promise<void> {
  const { path, fileSize } = chunks[0];
  if (data.length !== fileSize)
    throw new ChunkpayError("integrity", `${path} has ${data.length} bytes, and ${fileSize} in the signed manifest`);
  await Promise.all(chunks.map((chunk) => verifyChunk(chunk, data.subarray(chunk.offset, chunk.offset + chunk.size))));
}

/** Returns `path` without its file name. */
export function getDirectory(path: string): string {
  return path.replace(/[^/]*$/, "");
}

/** Decodes UTF-8, and removes a byte order mark. */
export function decodeText(data: BufferSource): string {
  return (textDecoder ??= new TextDecoder()).decode(data);
}

let textDecoder: TextDecoder | undefined;

function areEqual(left: Uint8Array, right: Uint8Array): boolean {
  return left.length === right.length && left.every((byte, index) => byte === right[index]);
}

/** The order of a page's bounds: a shorter run of digits precedes a longer one, so "9" precedes "10". */
function comparePositions(left: Position, right: Position): number {
  if (left.path === right.path) return left.offset - right.offset;
  // The prefix starts with a digit, so that a run keeps its order relative to other characters.
  const encodeKey = (path: string) =>
    path.replace(/\d+/g, (digits) => `0${String.fromCharCode(digits.length)}${digits}`);
  return encodeKey(left.path) < encodeKey(right.path) ? -1 : 1;
}

function decodeTrack(decoder: Decoder, index: number): Track {
  const [name, kind] = [decoder.readString(), TRACK_KINDS[decoder.readInteger(1)]];
  const isPremium = decoder.readInteger(1) === 1;
  decoder.readArray(4); // The chunk count.
  const [byteCount, durationMs] = [decoder.readInteger(8), decoder.readInteger(4)];
  const track: Track = { index, name, kind, isPremium, bytesPerMs: byteCount / Math.max(durationMs, 1), pages: [] };
  const decodePosition = () => ({ path: decoder.readString(), offset: decoder.readInteger(8) });
  track.pages = decoder.readList((pageIndex) => {
    const hash = decoder.readArray(HASH_BYTES);
    const digits = Array.from(hash.subarray(0, PAGE_NAME_BYTES), (byte) => byte.toString(16).padStart(2, "0"));
    decoder.readArray(4 + 4); // The size and play time.
    const [lowest, highest, inlineData] = [decodePosition(), decodePosition(), decoder.readBytes()];
    const path = `${PAGE_DIRECTORY}/${digits.join("")}`;
    return { track, firstChunkIndex: pageIndex * PAGE_LENGTH, path, hash, lowest, highest, inlineData };
  });
  return track;
}

function decodePage(data: Bytes, { track, firstChunkIndex }: Page): Chunk[] {
  const decoder = new Decoder(data);
  let file = { path: "", fileSize: 0 };
  return decoder.readList((index) => {
    const isSameFile = decoder.readInteger(1) === 1;
    if (!isSameFile) file = { path: decoder.readString(), fileSize: decoder.readInteger(8) };
    const [size, offset, startSeconds] = [
      decoder.readInteger(4),
      decoder.readInteger(8),
      decoder.readInteger(4) / 1000,
    ];
    decoder.readArray(4); // The duration.
    const hash = decoder.readArray(HASH_BYTES);
    return { ...file, track, index: firstChunkIndex + index, size, offset, startSeconds, hash };
  });
}

/** Reads the encoding of the Go package codec: little-endian integers, and lengths as unsigned varints. */
class Decoder {
  constructor(private unread: Bytes) {}

  readArray(size: number): Bytes {
    if (size > this.unread.length) throw new Error(`a field has ${size} bytes, but ${this.unread.length} remain`);
    const field = this.unread.subarray(0, size);
    this.unread = this.unread.subarray(size);
    return field;
  }

  readInteger(size: number): number {
    return this.readArray(size).reduceRight((value, byte) => value * 256 + byte, 0);
  }

  readBytes(): Bytes {
    return this.readArray(this.#readLength());
  }

  readString(): string {
    return decodeText(this.readBytes());
  }

  readList<Element>(decodeElement: (index: number) => Element): Element[] {
    return Array.from({ length: this.#readLength() }, (_, index) => decodeElement(index));
  }

  #readLength(): number {
    const byte = this.readInteger(1);
    return byte < 0x80 ? byte : byte - 0x80 + 0x80 * this.#readLength();
  }
}
