import type { CoreOrigin, CoreSession, RangeResponse } from "./core.js";
import { Manifest, ROOT_READ_BYTES } from "./manifest.js";

/** Limits the bytes that wait for a module which may never start. */
const MAX_RETAINED_BYTES = 32 * 1024 * 1024;

/** A byte range of one of the title's files. A `length` of 0 means the rest of the file. */
export interface FileRange {
  path: string;
  offset: number;
  length: number;
}

/**
 * Reads verified bytes from the origin until the module's session has started (journal/browser-startup.md). It is also
 * that session's origin, so that the session caches, counts and uploads those bytes without a second download.
 */
export class StartupReader implements CoreOrigin {
  /** Empty until the manifest is verified, which precedes the first successful read. */
  premiumPlaylists: string[] = [];

  readonly #origin: CoreOrigin;
  readonly #manifestLoading: Promise<Manifest>;
  /** The responses that the session has not taken, by `encodeKey`. */
  readonly #responses = new Map<string, { length: number; loading: Promise<RangeResponse> }>();
  /** The successful reads that the session has yet to repeat. */
  readonly #reads: FileRange[] = [];
  readonly #lifetime: AbortSignal;
  #session: CoreSession | undefined;
  #retainedBytes = 0;
  #hasRead = false;

  constructor(origin: CoreOrigin, title: string, publisherKeys: Uint8Array<ArrayBuffer>[], signal: AbortSignal) {
    this.#origin = origin;
    this.#lifetime = signal;
    this.#manifestLoading = Manifest.open((...all) => this.#fetchAndRetain(...all), title, publisherKeys, signal);
    this.#manifestLoading.then(
      (manifest) => (this.premiumPlaylists = manifest.premiumPlaylists),
      () => undefined,
    );
  }

  /** Returns verified bytes in a new buffer. After a rejection, the session decides whether they can be read. */
  async read(range: FileRange, signal: AbortSignal): Promise<Uint8Array<ArrayBuffer>> {
    // The first read is of the top playlist, whose size is unknown until the manifest has arrived.
    if (!this.#hasRead) this.#fetchAndRetain(range.path, 0, ROOT_READ_BYTES, signal).catch(() => undefined);
    this.#hasRead = true;
    try {
      const data = await (await this.#manifestLoading).read(range.path, range.offset, range.length, signal);
      if (this.#retainedBytes < MAX_RETAINED_BYTES) this.#reads.push(range);
      if (this.#session) void this.handOver(this.#session);
      return data;
    } catch (error) {
      // A retry must reach the origin.
      for (const key of this.#responses.keys()) if (key.startsWith(encodeKey(range.path))) this.#responses.delete(key);
      throw error;
    }
  }

  /**
   * Repeats the successful reads in `session`, which moves its play position to that of the player. It does not wait
   * for a pending read, which is repeated when it succeeds. It never rejects.
   */
  async handOver(session: CoreSession): Promise<void> {
    for (let range; !this.#lifetime.aborted && (range = this.#reads.shift());) {
      await session.readRange(range.path, range.offset, range.length, this.#lifetime).catch(() => undefined);
    }
    this.#session = session;
  }

  async readRange(path: string, offset: number, length: number, signal: AbortSignal): Promise<RangeResponse> {
    const loading = this.#findResponse(path, offset, length);
    // The session takes a response once, so that its retry after a failed verification reaches the origin.
    this.#responses.delete(encodeKey(path, offset));
    return (await loading?.catch(() => undefined)) ?? this.#origin.readRange(path, offset, length, signal);
  }

  async #fetchAndRetain(path: string, offset: number, length: number, signal: AbortSignal) {
    let loading = this.#findResponse(path, offset, length);
    if (!loading) {
      loading = this.#origin.readRange(path, offset, length, signal);
      if (this.#retainedBytes < MAX_RETAINED_BYTES) this.#responses.set(encodeKey(path, offset), { length, loading });
      this.#retainedBytes += length;
    }
    return (await loading).bytes;
  }

  #findResponse(path: string, offset: number, length: number): Promise<RangeResponse> | undefined {
    const retained = this.#responses.get(encodeKey(path, offset));
    if (!retained || retained.length < length) return undefined;
    return retained.loading.then(({ status, bytes }) => ({ status, bytes: bytes.subarray(0, length) }));
  }
}

/** Without `offset`, it returns the prefix of all keys of `path`. */
function encodeKey(path: string, offset?: number): string {
  return `${path}\n${offset ?? ""}`;
}
