import type { CoreSession } from "./core.js";
import type { Bytes } from "./crypto.js";
import type { Chunk } from "./manifest.js";

/** Limits the bytes that wait for a module which may never start. */
const MAX_RETAINED_BYTES = 32 * 1024 * 1024;
/** The longest that segments wait for the module, in total. */
const SESSION_TIMEOUT_MS = 3000;
/** A segment that is due within this time does not wait for the module. It is the peer's urgent window. */
const SESSION_DEADLINE_SECONDS = 3;
/** The peer gives up on its sources before this. The deadline holds even if the module has failed. */
const PEER_DEADLINE_SECONDS = 1.5;
const POLL_INTERVAL_MS = 100;

/** The peer's cache and sources, as far as they can be had without a stall. No method rejects. */
export class PeerCache {
  #session: CoreSession | undefined;
  #sessionWaiting: Promise<unknown> | undefined;
  /** The chunks that were played before the session started. */
  #retained: [Chunk, Bytes][] = [];
  #retainedBytes = 0;
  #isClosed = false;

  /** `startSession` settles when the session has started or failed, or at once if it is not worth waiting for. */
  constructor(private readonly startSession: () => Promise<unknown> | undefined) {}

  get hasSession(): boolean {
    return this.#session !== undefined;
  }

  /** Passes the retained chunks to `session`, and moves its position to the last of them. */
  async start(session: CoreSession): Promise<void> {
    const played: Chunk[] = [];
    for (let entry; (entry = this.#retained.shift());) {
      if (entry[0].track.kind !== "auxiliary") played.push(entry[0]);
      await session.addChunk(encodeId(entry[0]), entry[1]).catch(() => undefined);
    }
    if (this.#isClosed) return;
    this.#session = session;
    const last = played.filter(({ track }) => track.kind === "video").pop() ?? played.pop();
    if (last) await this.read([last], () => 0, new AbortController().signal).then(() => this.release([last]));
  }

  close(): void {
    this.#session = undefined;
    this.#retained = [];
    this.#isClosed = true;
  }

  /**
   * Returns the chunks that are cached or that peers deliver in time, and undefined for the others. The caller passes
   * each of those to `add` or `release`. `getSlackSeconds` returns the time until the chunks are due.
   */
  async read(chunks: Chunk[], getSlackSeconds: () => number, signal: AbortSignal): Promise<(Bytes | undefined)[]> {
    if (!this.#session && getSlackSeconds() > SESSION_DEADLINE_SECONDS) {
      const starting = this.startSession();
      if (starting) {
        this.#sessionWaiting ??= Promise.race([
          starting,
          new Promise((resolve) => setTimeout(resolve, SESSION_TIMEOUT_MS)),
        ]);
        await waitWhile(this.#sessionWaiting, () => !signal.aborted && getSlackSeconds() > SESSION_DEADLINE_SECONDS);
      }
    }
    if (!this.#session) return [];
    const controller = new AbortController();
    const reading = this.#session.readChunks(chunks.map(encodeId), controller.signal).catch(() => []);
    signal.addEventListener("abort", () => controller.abort());
    await waitWhile(reading, () => !signal.aborted && getSlackSeconds() > PEER_DEADLINE_SECONDS);
    controller.abort();
    return reading;
  }

  /** Caches a verified chunk. The caller must not change `data` or transfer its buffer. */
  add(chunk: Chunk, data: Bytes): void {
    if (this.#session) this.#session.addChunk(encodeId(chunk), data).catch(() => undefined);
    else if (!this.#isClosed && (this.#retainedBytes += data.length) <= MAX_RETAINED_BYTES)
      this.#retained.push([chunk, data]);
  }

  release(chunks: Chunk[]): void {
    this.#session?.releaseChunks(chunks.map(encodeId)).catch(() => undefined);
  }
}

function encodeId({ track, index }: Chunk): number {
  return track.index * 2 ** 32 + index;
}

/** Waits until `work` has settled or `shouldWait` returns false. */
async function waitWhile(work: Promise<unknown>, shouldWait: () => boolean): Promise<void> {
  if (!shouldWait()) return;
  let timer: number | undefined;
  await Promise.race([
    work,
    new Promise<void>((resolve) => (timer = setInterval(() => shouldWait() || resolve(), POLL_INTERVAL_MS))),
  ]);
  clearInterval(timer);
}
