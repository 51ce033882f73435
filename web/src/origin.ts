import type { CoreOrigin, RangeResponse } from "./core.js";
import { ROOT_READ_BYTES } from "./manifest.js";
import { ChunkpayError, type Entitlement, type Options } from "./types.js";

/** Reads of fewer bytes measure latency rather than throughput. */
const MIN_SAMPLE_BYTES = ROOT_READ_BYTES + 1;
/** The weight of each sample in the moving averages. */
const SAMPLE_WEIGHT = 0.2;

/** The title's files on the CDN. This is the only code that sees the page's signed URLs and cookies. */
export class Origin implements CoreOrigin {
  entitlement: Entitlement | undefined;
  /** The mean time to the response headers, or 0 before the first. */
  latencyMs = 0;

  readonly #options: Options;
  readonly #directoryUrl: URL;
  readonly #query: string;
  // Throughput is bytes over the time during which any read is active, so that concurrent reads count that time once.
  #activeReadCount = 0;
  #measuredUntil = 0;
  #meanBytes = 0;
  #meanMs = 0;

  constructor(options: Options) {
    const url = new URL(options.titleUrl, document.baseURI);
    this.#options = options;
    this.#query = url.search.slice(1);
    this.#directoryUrl = new URL(".", url);
  }

  get isEntitled(): boolean {
    return this.entitlement !== undefined && Date.now() < this.entitlement.expiresAtMs;
  }

  /** Returns the manifest path of a URL inside the title's directory. */
  resolvePath(url: string): string {
    const { origin, pathname } = new URL(url, document.baseURI);
    const [path, prefix] = [decodeURIComponent(pathname), decodeURIComponent(this.#directoryUrl.pathname)];
    if (origin !== this.#directoryUrl.origin || !path.startsWith(prefix)) {
      throw new ChunkpayError("not_listed", `${origin}${pathname} is outside the title at ${this.#directoryUrl.href}`);
    }
    return path.slice(prefix.length);
  }

  /** Returns the time that the origin would take to send `byteCount` bytes, or undefined before the first sample. */
  estimateTransferMs(byteCount: number): number | undefined {
    return this.#meanBytes > 0 ? (byteCount * this.#meanMs) / this.#meanBytes : undefined;
  }

  async readRange(path: string, offset: number, length: number, signal: AbortSignal): Promise<RangeResponse> {
    const request = await this.#buildRequest(path, offset, length);
    const startedAt = performance.now();
    const isSample = length >= MIN_SAMPLE_BYTES;
    if (isSample && this.#activeReadCount++ === 0) this.#measuredUntil = startedAt;
    try {
      const response = await fetch(request, { signal });
      const latencyMs = performance.now() - startedAt;
      this.latencyMs += (this.latencyMs === 0 ? 1 : SAMPLE_WEIGHT) * (latencyMs - this.latencyMs);
      // Status 200 means that the server ignored the Range header.
      const bytes = await readBody(response, response.status === 200 ? offset : 0, response.ok ? length : 0);
      if (bytes.length >= MIN_SAMPLE_BYTES) this.#recordSample(bytes.length);
      return { status: response.status, bytes };
    } finally {
      if (isSample) this.#activeReadCount--;
    }
  }

  async #buildRequest(path: string, offset: number, length: number): Promise<Request> {
    const url = new URL(path.split("/").map(encodeURIComponent).join("/"), this.#directoryUrl);
    const entitlement = this.isEntitled && `entitlement=${this.entitlement?.token ?? ""}`;
    url.search = [this.#query, entitlement].filter(Boolean).join("&");
    const request = new Request(url, {
      headers: { Range: `bytes=${offset}-${offset + length - 1}` },
      credentials: this.#options.credentials,
      // The browser's cache would serialize concurrent ranges of one file, and answer a retry with the same bad bytes.
      cache: "no-store",
    });
    return (await this.#options.prepareRequest?.(request)) ?? request;
  }

  #recordSample(byteCount: number): void {
    const now = performance.now();
    this.#meanBytes += SAMPLE_WEIGHT * (byteCount - this.#meanBytes);
    this.#meanMs += SAMPLE_WEIGHT * (now - this.#measuredUntil - this.#meanMs);
    this.#measuredUntil = now;
  }
}

/** Returns at most `length` bytes of the body from `offset` on, however much the server sends. */
async function readBody(response: Response, offset: number, length: number): Promise<Uint8Array<ArrayBuffer>> {
  const reader = response.body?.getReader();
  const bytes = new Uint8Array(length);
  // The position in `bytes` of the next byte of the body. Reading on to the end of the body keeps the connection reusable.
  let position = -offset;
  while (reader) {
    const { done, value } = await reader.read();
    if (done) break;
    const start = Math.max(-position, 0);
    if (start < value.length) bytes.set(value.subarray(start, length - position), position + start);
    position += value.length;
    if (position > length) {
      await reader.cancel();
      break;
    }
  }
  return bytes.subarray(0, Math.max(position, 0));
}
