import type { CoreBandwidth, CoreSession } from "./core.js";
import { type HttpResponse, isSuccess } from "./player.js";

/** Responses of fewer bytes measure latency rather than throughput. */
const MIN_SAMPLE_BYTES = 64 * 1024;

/** Measures the requests for the title's segments. The peer holds the estimate, and this class starts it. */
export class OriginMeter {
  /** The bytes received since the last call of `takeByteCount`. */
  #byteCount = 0;
  #session: CoreSession | undefined;
  #bandwidth: CoreBandwidth = { latencyMs: 0, bytesPerMs: 0, share: 1 };
  /** The size and the time of the quickest small response and of the last large one before the session. */
  #earlySamples: { small?: [number, number]; large?: [number, number] } = {};

  /** The last response's share of the downlink. Without peers, it would have taken that share of its time. */
  get share(): number {
    return this.#bandwidth.share;
  }

  /** Leaves the estimate to `session`, or to nobody if that is undefined. */
  setSession(session: CoreSession | undefined): void {
    this.#session = session;
    this.#bandwidth.share = 1;
    const { small, large } = this.#earlySamples;
    if (session) for (const sample of [small, large]) if (sample) void this.#addSample(...sample);
  }

  async measure(sending: Promise<HttpResponse>): Promise<HttpResponse> {
    const startedAt = performance.now();
    const response = await sending;
    const { byteLength } = response.data;
    this.#byteCount += byteLength;
    if (isSuccess(response)) await this.#addSample(byteLength, Math.max(performance.now() - startedAt, 1));
    return response;
  }

  async #addSample(byteCount: number, durationMs: number): Promise<void> {
    if (this.#session) {
      this.#bandwidth = await this.#session.recordOriginLoad(byteCount, durationMs).catch(() => this.#bandwidth);
    } else if (byteCount >= MIN_SAMPLE_BYTES) {
      this.#earlySamples.large = [byteCount, durationMs];
      this.#bandwidth = { latencyMs: 0, bytesPerMs: byteCount / durationMs, share: 1 };
    } else if (durationMs < (this.#earlySamples.small?.[1] ?? Infinity)) {
      this.#earlySamples.small = [byteCount, durationMs];
    }
  }

  /** Returns the time that the origin would take to send `byteCount` bytes, or undefined before the first sample. */
  estimateDurationMs(byteCount: number): number | undefined {
    const { latencyMs, bytesPerMs } = this.#bandwidth;
    return bytesPerMs > 0 ? latencyMs + byteCount / bytesPerMs : undefined;
  }

  /** Returns how many bytes of a segment that came from the cache must be loaded to refresh the estimate. */
  async planProbe(trackIndex: number): Promise<number> {
    return (await this.#session?.planProbe(trackIndex).catch(() => 0)) ?? 0;
  }

  takeByteCount(): number {
    const byteCount = this.#byteCount;
    this.#byteCount = 0;
    return byteCount;
  }
}
