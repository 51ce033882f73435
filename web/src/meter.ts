import type { HttpResponse } from "./player.js";

/** Responses of fewer bytes measure latency rather than throughput. */
const MIN_SAMPLE_BYTES = 64 * 1024;
/** The weight of each sample in the moving averages. */
const SAMPLE_WEIGHT = 0.2;

/** Measures the requests for the title's segments. */
export class OriginMeter {
  /** The bytes received since the last call of `takeByteCount`. */
  #byteCount = 0;
  // The throughput, as the moving averages of the size and the time of a response.
  #meanBytes = 0;
  #meanMs = 0;

  async measure(sending: Promise<HttpResponse>): Promise<HttpResponse> {
    const startedAt = performance.now();
    const response = await sending;
    const { byteLength } = response.data;
    this.#byteCount += byteLength;
    if (byteLength >= MIN_SAMPLE_BYTES) {
      this.#meanBytes += SAMPLE_WEIGHT * (byteLength - this.#meanBytes);
      this.#meanMs += SAMPLE_WEIGHT * (performance.now() - startedAt - this.#meanMs);
    }
    return response;
  }

  /** Returns the time that the origin would take to send `byteCount` bytes, or undefined before the first sample. */
  estimateDurationMs(byteCount: number): number | undefined {
    return this.#meanBytes > 0 ? (byteCount * this.#meanMs) / this.#meanBytes : undefined;
  }

  takeByteCount(): number {
    const byteCount = this.#byteCount;
    this.#byteCount = 0;
    return byteCount;
  }
}
