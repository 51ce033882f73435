import type {
  FragmentLoaderContext,
  Loader,
  LoaderCallbacks,
  LoaderConfiguration,
  LoaderContext,
  LoaderStats,
} from "hls.js";
import type { CoreSession } from "./core.js";
import { convertError } from "./errors.js";
import type { Origin } from "./origin.js";
import type { StartupReader } from "./startup.js";
import type { ChunkpayError } from "./types.js";

/** What a loader needs from its {@link Chunkpay}. */
export interface LoaderHost {
  readonly origin: Origin;
  readonly startupReader: StartupReader;
  /** Waits for the session until the play time `dueSeconds` is urgent, and reports whether it has started. */
  waitForSession(dueSeconds: number): Promise<boolean>;
  getSession(): Promise<CoreSession>;
  reportError(error: ChunkpayError): void;
}

/** hls.js retries a load after a 5xx status, which is what every other code becomes. */
const PERMANENT_STATUSES: Partial<Record<string, number>> = {
  origin_forbidden: 403,
  origin_not_found: 404,
  not_listed: 404,
  closed: 410,
};

/** Returns an hls.js loader class, for playlists or fragments, that delivers only verified bytes. */
export function createLoaderClass<Context extends LoaderContext>(host: LoaderHost): new () => Loader<Context> {
  return class implements Loader<Context> {
    context: Context | null = null;
    readonly stats = createStats();
    readonly #controller = new AbortController();
    #timer: number | undefined;
    /** Invariant: set only while a load is pending, so that each load ends with at most one callback. */
    #callbacks: LoaderCallbacks<Context> | undefined;

    load(context: Context, config: LoaderConfiguration, callbacks: LoaderCallbacks<Context>): void {
      this.context = context;
      this.#callbacks = callbacks;
      this.stats.loading.start = performance.now();
      // maxTimeToFirstByteMs does not apply: no byte is delivered before all are verified, and a fragment that is
      // due later may wait for a peer.
      this.#timer = setTimeout(
        () => this.#finish()?.onTimeout(this.stats, context, null),
        Math.min(config.loadPolicy.maxLoadTimeMs, 2 ** 31 - 1),
      );
      this.#read(context).then(
        (data) => {
          const pending = this.#finish();
          if (pending) this.#recordTiming(typeof data === "string" ? data.length : data.byteLength);
          pending?.onSuccess(
            { url: new URL(context.url, document.baseURI).href, data, code: 200 },
            this.stats,
            context,
            null,
          );
        },
        (cause: unknown) => {
          const [pending, error] = [this.#finish(), convertError(cause)];
          if (pending) host.reportError(error);
          pending?.onError(
            { code: PERMANENT_STATUSES[error.code] ?? 502, text: error.message },
            context,
            null,
            this.stats,
          );
        },
      );
    }

    abort(): void {
      const pending = this.#finish();
      if (!pending || !this.context) return;
      this.stats.aborted = true;
      pending.onAbort?.(this.stats, this.context, null);
    }

    destroy(): void {
      this.stats.aborted ||= this.#finish() !== undefined;
    }

    async #read(context: Context): Promise<string | ArrayBuffer> {
      const path = host.origin.resolvePath(context.url);
      const offset = context.rangeEnd ? (context.rangeStart ?? 0) : 0;
      const length = (context.rangeEnd ?? 0) - offset;
      const isPlaylist = context.responseType !== "arraybuffer";
      const { signal } = this.#controller;
      if (!(await host.waitForSession((context as Partial<FragmentLoaderContext>).frag?.start ?? 0))) {
        const data = await host.startupReader.read({ path, offset, length }, signal).catch(() => undefined);
        // The decoder removes a byte order mark.
        if (data) return isPlaylist ? new TextDecoder().decode(data) : data.buffer;
        signal.throwIfAborted();
      }
      const session = await host.getSession();
      if (isPlaylist) return session.readPlaylist(path, signal);
      return (await session.readRange(path, offset, length, signal)).buffer;
    }

    /** Ends the load, and returns its callbacks if it was pending. */
    #finish(): LoaderCallbacks<Context> | undefined {
      const callbacks = this.#callbacks;
      this.#callbacks = undefined;
      clearTimeout(this.#timer);
      this.#controller.abort();
      return callbacks;
    }

    /**
     * Reports the timing that the origin would have had, because hls.js chooses the bit rate from it and the origin
     * must be able to take over. A cache hit would inflate the estimate, and a wait for a peer would deflate it.
     */
    #recordTiming(byteCount: number): void {
      const { loading } = this.stats;
      loading.end = performance.now();
      loading.first = loading.end - (host.origin.estimateTransferMs(byteCount) ?? loading.end - loading.start);
      loading.start = loading.first - host.origin.latencyMs;
      this.stats.loaded = this.stats.total = byteCount;
    }
  };
}

function createStats(): LoaderStats {
  return {
    aborted: false,
    loaded: 0,
    retry: 0,
    total: 0,
    chunkCount: 0,
    bwEstimate: 0,
    loading: { start: 0, first: 0, end: 0 },
    parsing: { start: 0, end: 0 },
    buffering: { start: 0, first: 0, end: 0 },
  };
}
