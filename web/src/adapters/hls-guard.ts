// hls.js passes a fragment to its transmuxer before the event FRAG_LOADED, and has no event for an init section. So the
// guard wraps the callbacks of whichever loader class the configuration names when a request starts.
import type Hls from "hls.js";
import type { HlsConfig, Loader, LoaderCallbacks, LoaderConfiguration, LoaderContext, LoaderStats } from "hls.js";
import type { Verifier } from "../player.js";

export type LoaderClass = new (config: HlsConfig) => Loader<LoaderContext>;

/** Text has no identity, so the statistics of a request stand for a playlist that chunkpay has delivered. */
export const deliveredPlaylists = new WeakSet<LoaderStats>();
const guardedConfigs = new WeakSet<HlsConfig>();
/** A status after which hls.js does not repeat a request. */
const REFUSAL_STATUS = 400;

/** Guards `hls`, and each I-frame player that it creates, whose configuration the page may override. */
export function guardPlayer(hls: Hls, getVerifier: () => Verifier): void {
  guardLoaders(hls.config, getVerifier);
  for (const name of ["createIFramePlayer", "createImageIFramePlayer"] as const) {
    // hls.js 1.6 has neither method.
    const createPlayer = (hls as Partial<Hls>)[name]?.bind(hls);
    if (!createPlayer) continue;
    const createGuardedPlayer = (overrides?: Partial<HlsConfig>) => {
      const player = createPlayer(overrides);
      if (player) guardLoaders(player.config, getVerifier);
      return player;
    };
    Object.assign(hls, { [name]: createGuardedPlayer });
  }
}

/** Makes `config` refuse each response that chunkpay has not verified, whatever `fLoader` and `pLoader` are or become. */
export function guardLoaders(config: HlsConfig, getVerifier: () => Verifier): void {
  if (guardedConfigs.has(config)) return;
  guardedConfigs.add(config);
  for (const name of ["fLoader", "pLoader"] as const) {
    const isVerified = (data: unknown, stats: LoaderStats) =>
      name === "fLoader" ? getVerifier().isVerified(data) : deliveredPlaylists.has(stats);
    let guardedClass: LoaderClass;
    const setClass = (loaderClass: LoaderClass | undefined) => {
      guardedClass = createGuardedClass(loaderClass ?? config.loader, isVerified, getVerifier);
    };
    setClass(config[name]);
    Object.defineProperty(config, name, { enumerable: true, get: () => guardedClass, set: setClass });
  }
}

function createGuardedClass(
  InnerLoader: LoaderClass,
  isVerified: (data: unknown, stats: LoaderStats) => boolean,
  getVerifier: () => Verifier,
): LoaderClass {
  return class implements Loader<LoaderContext> {
    readonly #inner: Loader<LoaderContext>;

    constructor(config: HlsConfig) {
      this.#inner = new InnerLoader(config);
    }

    get context(): LoaderContext | null {
      return this.#inner.context;
    }

    get stats(): LoaderStats {
      return this.#inner.stats;
    }

    load(context: LoaderContext, config: LoaderConfiguration, callbacks: LoaderCallbacks<LoaderContext>): void {
      let isRefused = false;
      const acceptData = (data: unknown, stats: LoaderStats): boolean => {
        if (isRefused) return false;
        if (isVerified(data, stats)) return true;
        isRefused = true;
        const { message } = getVerifier().reportUnverified(context.url);
        callbacks.onError({ code: REFUSAL_STATUS, text: message }, context, null, stats);
        return false;
      };
      const guarded = { ...callbacks };
      guarded.onSuccess = (response, stats, ...rest) => {
        if (acceptData(response.data, stats)) callbacks.onSuccess(response, stats, ...rest);
      };
      // A loader streams its response only if this callback exists.
      guarded.onProgress &&= (stats, loadedContext, data, networkDetails) => {
        if (acceptData(data, stats)) callbacks.onProgress?.(stats, loadedContext, data, networkDetails);
      };
      this.#inner.load(context, config, guarded);
    }

    abort(): void {
      this.#inner.abort();
    }

    destroy(): void {
      this.#inner.destroy();
    }

    getCacheAge(): number | null {
      return this.#inner.getCacheAge?.() ?? null;
    }
  };
}
