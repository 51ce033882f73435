import type { CoreSession } from "./core.js";
import type { Bytes } from "./crypto.js";
import type { Chunk } from "./manifest.js";

/** Limits the bytes that wait for a module which may never start. */
const MAX_RETAINED_BYTES = 32 * 1024 * 1024;
/** The longest that segments wait for the module, in total. */
const SESSION_TIMEOUT_MS = 5000;
/** peer.DefaultUrgentWindow: with a shorter buffer, the origin serves at once, and the module is not downloaded. */
export const BUFFER_FLOOR_SECONDS = 15;
/**
 * The peer decides how long a segment waits, and gives up on its sources 1 s below the floor. The page ends the wait
 * this far below it, in case the module has failed or the title plays faster than real time.
 */
const FLOOR_MARGIN_SECONDS = 1.5;
const POLL_INTERVAL_MS = 100;

/** The peer's cache and sources, as far as they can be had without a stall. No method rejects. */
export class PeerCache {
  #session: CoreSession | undefined;
  #sessionWaiting: Promise<unknown> | undefined;
  /** The chunks that were played before the session started. */
  #retained: [Chunk, Bytes][] = [];
  #retainedBytes = 0;
  #isClosed = false;
  /** Settles when the session has stored every chunk that was passed to it. */
  #adding: Promise<unknown> = Promise.resolve();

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

  /** Forgets the session. It knows chunks by their index, which means other bytes in another manifest. */
  reset(): void {
    this.#session = this.#sessionWaiting = undefined;
    this.#retained = [];
  }

  close(): void {
    this.reset();
    this.#isClosed = true;
  }

  /**
   * Returns the chunks that are cached or that peers deliver in time, and undefined for the others. The caller passes
   * each of those to `add` or `release`. `getSlackSeconds` returns the time until the chunks are due.
   */
  async read(chunks: Chunk[], getSlackSeconds: () => number, signal: AbortSignal): Promise<(Bytes | undefined)[]> {
    const isAboveFloor = () => !signal.aborted && getSlackSeconds() > BUFFER_FLOOR_SECONDS;
    const starting = !this.#session && isAboveFloor() && this.startSession();
    if (starting) {
      this.#sessionWaiting ??= Promise.race([
        starting,
        new Promise((resolve) => setTimeout(resolve, SESSION_TIMEOUT_MS)),
      ]);
      await waitWhile(this.#sessionWaiting, isAboveFloor);
    }
    const mayWait = () => getSlackSeconds() > BUFFER_FLOOR_SECONDS - FLOOR_MARGIN_SECONDS;
    // A gap behind the peer's position would make it announce that it holds nothing.
    await waitWhile(this.#adding, mayWait);
    // A read would move the peer's position back to a segment that the player has abandoned.
    if (!this.#session || signal.aborted) return [];
    const controller = new AbortController();
    const reading = this.#session.readChunks(chunks.map(encodeId), controller.signal).catch(() => []);
    const stopWaiting = () => controller.abort();
    signal.addEventListener("abort", stopWaiting);
    await waitWhile(reading, mayWait);
    signal.removeEventListener("abort", stopWaiting);
    stopWaiting();
    return reading;
  }

  /** Caches a verified chunk. The caller must not change `data` or transfer its buffer. */
  add(chunk: Chunk, data: Bytes): void {
    if (this.#session)
      this.#adding = Promise.all([
        this.#adding,
        this.#session.addChunk(encodeId(chunk), data).catch(() => undefined),
      ]).then(() => undefined);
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
