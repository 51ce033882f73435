import type { PeerCache } from "./cache.js";
import { isRefusal } from "./cdn.js";
import type { Bytes } from "./crypto.js";
import { type Chunk, verifyChunk } from "./manifest.js";
import { type ByteRange, formatRange, type HttpRequest, type HttpResponse, isSuccess, parseRange } from "./player.js";
import { ChunkpayError } from "./types.js";

/** A player reads from one video file, one audio file and one subtitle file at a time. */
const MAX_WHOLE_FILE_COUNT = 3;

/** Sends the player's request for the same file with other headers, or as it is. */
export type SendRequest = (headers?: HttpRequest["headers"]) => Promise<HttpResponse>;

/** The chunks of a request. */
export type Chunks = [Chunk, ...Chunk[]];

/** Completes segments from the origin, with one request for each run of consecutive missing chunks. */
export class SegmentAssembler {
  /** The latest files that the origin sent whole although the player asked for a range, by path. */
  readonly #wholeFiles = new Map<string, Bytes>();
  /** Whether the origin has refused a range that the player did not ask for, as a CORS policy may. */
  #refusesRanges = false;

  constructor(private readonly cache: PeerCache) {}

  /**
   * Returns the verified response to `request`, given the `parts` of `chunks` that are at hand. It returns an object
   * from `send` if that is a failure, or exactly the expected bytes.
   */
  async assemble(
    request: HttpRequest,
    chunks: Chunks,
    parts: (Bytes | undefined)[],
    send: SendRequest,
  ): Promise<HttpResponse> {
    const { path, fileSize } = chunks[0];
    const range = parseRange(request);
    const [start, end] = [range?.start ?? 0, Math.min(range?.end ?? fileSize, fileSize)];
    try {
      for (let run; (run = findMissingRun(chunks, parts));) {
        const loaded = await this.#loadRange(request, chunks[0], run, send);
        if (!("bytes" in loaded)) return loaded;
        const verifications = chunks.map(async (chunk, index) => {
          const offset = chunk.offset - loaded.offset;
          if (parts[index] || offset < 0 || offset + chunk.size > loaded.bytes.length) return;
          // The player transfers the buffer of the response to its worker, so the cache needs a copy.
          const data = loaded.bytes.slice(offset, offset + chunk.size);
          await verifyChunk(chunk, data);
          this.cache.add(chunk, data);
          parts[index] = data;
        });
        await Promise.all(verifications);
        const isWholeRequest = run.start === start && run.end === end;
        if (isWholeRequest && loaded.response?.data.byteLength === end - start) return loaded.response;
      }
    } catch (error) {
      this.#wholeFiles.delete(path);
      throw error;
    } finally {
      const missing = chunks.filter((_, index) => !parts[index]);
      if (missing.length > 0) this.cache.release(missing);
    }
    const result = new Uint8Array(end - start);
    chunks.forEach(({ offset }, index) => {
      result.set(parts[index]?.subarray(Math.max(start - offset, 0), end - offset) ?? [], Math.max(offset - start, 0));
    });
    return { status: range ? 206 : 200, url: request.url, data: result.buffer };
  }

  /** Returns bytes from `offset` on that cover `run`, with the response if there was exactly one, or else a failure. */
  async #loadRange(
    request: HttpRequest,
    { path, fileSize }: Chunk,
    run: ByteRange,
    send: SendRequest,
  ): Promise<{ offset: number; bytes: Bytes; response?: HttpResponse } | HttpResponse> {
    const wholeFile = this.#wholeFiles.get(path);
    if (wholeFile) return { offset: 0, bytes: wholeFile };
    const requested = parseRange(request);
    const sendRange = (range: ByteRange) => send({ ...request.headers, Range: formatRange(range) });
    const isAsWritten = requested
      ? requested.start === run.start && Math.min(requested.end, fileSize) === run.end
      : this.#refusesRanges || run.end - run.start === fileSize;
    let response = await (isAsWritten ? send() : sendRange(run));
    if (!isAsWritten && !requested && isRefusal(response)) {
      response = await send();
      this.#refusesRanges = isSuccess(response);
    }
    if (!isSuccess(response)) return response;
    const acceptWholeFile = () => {
      const bytes = new Uint8Array(response.data);
      if (bytes.length !== fileSize) {
        throw new ChunkpayError(
          "integrity",
          `${path} has ${bytes.length} bytes, and ${fileSize} in the signed manifest`,
        );
      }
      if (requested && run.end - run.start < fileSize) this.#retainWholeFile(path, bytes);
      return { offset: 0, bytes, response };
    };
    if (response.status !== 206) return acceptWholeFile();
    let bytes = new Uint8Array(response.data);
    // A CDN may send less than the range, and expect another request for the rest.
    if (bytes.length >= run.end - run.start) return { offset: run.start, bytes, response };
    const joined = new Uint8Array(run.end - run.start);
    for (let length = 0; ; bytes = new Uint8Array(response.data)) {
      if (bytes.length === 0) throw new ChunkpayError("failed", `the origin sent an empty range of ${path}`);
      joined.set(bytes.subarray(0, joined.length - length), length);
      if ((length += bytes.length) >= joined.length) return { offset: run.start, bytes: joined };
      response = await sendRange({ start: run.start + length, end: run.end });
      if (response.status !== 206) return isSuccess(response) ? acceptWholeFile() : response;
    }
  }

  #retainWholeFile(path: string, bytes: Bytes): void {
    this.#wholeFiles.set(path, bytes);
    for (const oldPath of [...this.#wholeFiles.keys()].slice(0, -MAX_WHOLE_FILE_COUNT))
      this.#wholeFiles.delete(oldPath);
  }
}

/** Returns the bytes of the first consecutive chunks that have no part. */
function findMissingRun(chunks: Chunk[], parts: (Bytes | undefined)[]): ByteRange | undefined {
  let run: ByteRange | undefined;
  for (const [index, { offset, size }] of chunks.entries()) {
    if (!parts[index]) run = { start: run?.start ?? offset, end: offset + size };
    else if (run) break;
  }
  return run;
}
