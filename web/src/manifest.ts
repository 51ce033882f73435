// The part of the Go package manifest that the first frame needs: version 1 of the format, verified with WebCrypto.
// It decodes only bytes whose signature or hash it has checked. Package manifest defines the format and the errors.

export const ROOT_PATH = "chunkpay.manifest";
/** The size of the first read of a root, as in package manifest. A larger root is left to the module. */
export const ROOT_READ_BYTES = 64 * 1024;

const PAGE_DIRECTORY = "chunkpay.pages";
const HEADER = new TextEncoder().encode("chunkpay manifest\n\x01\x00");
const [HASH_BYTES, SIGNATURE_BYTES] = [32, 64];
/** The number of bytes of a page's hash that name its file. */
const PAGE_NAME_BYTES = 16;

type Bytes = Uint8Array<ArrayBuffer>;

/** Returns at most `length` bytes of a file, which are not yet verified. */
export type ReadRange = (path: string, offset: number, length: number, signal: AbortSignal) => Promise<Bytes>;

interface Position {
  path: string;
  offset: number;
}

interface Chunk extends Position {
  size: number;
  fileSize: number;
  hash: Bytes;
}

interface Page {
  hash: Bytes;
  size: number;
  /** The inclusive bounds of the bytes that the page's chunks cover. */
  lowest: Position;
  highest: Position;
  /** Empty unless the page is inside the root. */
  inlineData: Bytes;
  chunks?: Promise<Chunk[]>;
}

interface Track {
  name: string;
  isPremium: boolean;
  pages: Page[];
}

/** A verified manifest. */
export class Manifest {
  private constructor(
    private readonly tracks: Track[],
    private readonly readRange: ReadRange,
    /** Bounds the loads of pages, which reads share. */
    private readonly signal: AbortSignal,
  ) {}

  /** Reads the root, and checks that one of `publisherKeys` signed it for `title`. */
  static async open(readRange: ReadRange, title: string, publisherKeys: Bytes[], signal: AbortSignal) {
    const root = await readRange(ROOT_PATH, 0, ROOT_READ_BYTES, signal);
    const [signed, signature] = [root.subarray(0, -SIGNATURE_BYTES), root.subarray(-SIGNATURE_BYTES)];
    const verifications = publisherKeys.map(async (keyBytes) => {
      const key = await crypto.subtle.importKey("raw", keyBytes, "Ed25519", false, ["verify"]);
      return crypto.subtle.verify("Ed25519", key, signature, signed);
    });
    if (!(await Promise.all(verifications)).includes(true)) throw new Error(`no publisher key signed ${ROOT_PATH}`);
    const decoder = new Decoder(signed);
    if (!areEqual(decoder.readArray(HEADER.length), HEADER)) throw new Error(`${ROOT_PATH} is not of version 1`);
    const [name] = [decoder.readString(), decoder.readString()];
    if (name !== title) throw new Error(`${ROOT_PATH} is signed for title ${name}, expected ${title}`);
    const tracks = decoder.readList(() => decodeTrack(decoder));
    return new Manifest(tracks, readRange, signal);
  }

  get premiumPlaylists(): string[] {
    return this.tracks.filter((track) => track.isPremium).map((track) => track.name);
  }

  /** Returns verified bytes in a new buffer. A `length` of 0 means the rest of the file. */
  async read(path: string, offset: number, length: number, signal: AbortSignal): Promise<Bytes> {
    // After a media playlist the player asks for a segment, so this saves it a round trip.
    const firstPage = this.tracks.find((track) => track.name === path)?.pages[0];
    if (firstPage) this.loadPage(firstPage).catch(() => undefined);

    const first = await this.locateChunk({ path, offset });
    const [chunks, end] = [[first], length ? offset + length : first.fileSize];
    for (let last = first; last.offset + last.size < end; chunks.push(last)) {
      last = await this.locateChunk({ path, offset: last.offset + last.size });
    }
    const result = new Uint8Array(end - offset);
    const copies = chunks.map(async (chunk) => {
      const start = Math.max(offset - chunk.offset, 0);
      result.set(
        (await this.fetchChunk(chunk, signal)).subarray(start, end - chunk.offset),
        chunk.offset + start - offset,
      );
    });
    await Promise.all(copies);
    return result;
  }

  private async locateChunk(target: Position): Promise<Chunk> {
    for (const page of this.tracks.flatMap((track) => track.pages)) {
      if (comparePositions(target, page.lowest) < 0 || comparePositions(target, page.highest) > 0) continue;
      const chunk = (await this.loadPage(page)).find(
        ({ path, offset, size }) => path === target.path && offset <= target.offset && target.offset < offset + size,
      );
      if (chunk) return chunk;
    }
    throw new Error(`${target.path} at offset ${target.offset} is not listed in the manifest`);
  }

  private loadPage(page: Page): Promise<Chunk[]> {
    const { hash, size, inlineData } = page;
    if (inlineData.length > 0) return (page.chunks ??= Promise.resolve(inlineData).then(decodePage));
    const name = Array.from(hash.subarray(0, PAGE_NAME_BYTES), (byte) => byte.toString(16).padStart(2, "0")).join("");
    page.chunks ??= this.fetchChunk({ path: `${PAGE_DIRECTORY}/${name}`, offset: 0, size, hash }, this.signal).then(
      decodePage,
      (error: unknown) => {
        delete page.chunks;
        throw error;
      },
    );
    return page.chunks;
  }

  private async fetchChunk({ path, offset, size, hash }: Omit<Chunk, "fileSize">, signal: AbortSignal): Promise<Bytes> {
    const data = await this.readRange(path, offset, size, signal);
    if (!areEqual(new Uint8Array(await crypto.subtle.digest("SHA-256", data)), hash)) {
      throw new Error(`${path}, ${size} bytes at offset ${offset}, does not match the signed manifest`);
    }
    return data;
  }
}

function areEqual(left: Bytes, right: Bytes): boolean {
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

function decodeTrack(decoder: Decoder): Track {
  const name = decoder.readString();
  decoder.readArray(1); // The kind.
  const isPremium = decoder.readInteger(1) === 1;
  decoder.readArray(4 + 8 + 4); // The chunk count, byte count and duration.
  const decodePosition = () => ({ path: decoder.readString(), offset: decoder.readInteger(8) });
  const pages = decoder.readList(() => {
    const [hash, size] = [decoder.readArray(HASH_BYTES), decoder.readInteger(4)];
    decoder.readArray(4); // The play time.
    return { hash, size, lowest: decodePosition(), highest: decodePosition(), inlineData: decoder.readBytes() };
  });
  return { name, isPremium, pages };
}

function decodePage(data: Bytes): Chunk[] {
  const decoder = new Decoder(data);
  let file = { path: "", fileSize: 0 };
  return decoder.readList(() => {
    const isSameFile = decoder.readInteger(1) === 1;
    if (!isSameFile) file = { path: decoder.readString(), fileSize: decoder.readInteger(8) };
    const [size, offset] = [decoder.readInteger(4), decoder.readInteger(8)];
    decoder.readArray(4 + 4); // The play time and duration.
    return { ...file, size, offset, hash: decoder.readArray(HASH_BYTES) };
  });
}

/** Reads the encoding of the Go package codec: little-endian integers, and lengths as unsigned varints. */
class Decoder {
  static readonly #textDecoder = new TextDecoder();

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
    return Decoder.#textDecoder.decode(this.readBytes());
  }

  readList<Element>(decodeElement: () => Element): Element[] {
    return Array.from({ length: this.#readLength() }, decodeElement);
  }

  #readLength(): number {
    const byte = this.readInteger(1);
    return byte < 0x80 ? byte : byte - 0x80 + 0x80 * this.#readLength();
  }
}
