import type Hls from "hls.js";
import type {
  FragmentLoaderContext,
  HlsConfig,
  Loader,
  LoaderCallbacks,
  LoaderConfiguration,
  LoaderContext,
  PlaylistLoaderContext,
} from "hls.js";
import { TIMEOUT_STATUS } from "../errors.js";
import { decodeText } from "../manifest.js";
import {
  formatRange,
  type HttpRequest,
  type HttpResponse,
  isSuccess,
  parseRange,
  type Player,
  type PlayerRequest,
  type PlayerResponse,
  type Verifier,
} from "../player.js";
import { type Attachable, attachTo } from "./attachment.js";
import { deliveredPlaylists, guardLoaders, guardPlayer, type LoaderClass } from "./hls-guard.js";
import { prepareReload } from "./hls-reload.js";

/** The part of `Chunkpay` that this adapter uses. That class imports this module. */
interface Chunkpay extends Attachable, Verifier {
  load(request: PlayerRequest): Promise<PlayerResponse>;
}

/** The loaders cannot be replaced, since the CMCD controller wraps them. So they find the current title in this. */
type AttachedConfig = HlsConfig & { getChunkpay?: () => Chunkpay };

/** Returns the part of the configuration of hls.js that routes playlists and fragments through `chunkpay`. */
export function createHlsConfig(chunkpay: Chunkpay): Partial<HlsConfig> {
  const [pLoader, fLoader] = [createLoaderClass(chunkpay, "playlist"), createLoaderClass(chunkpay, "segment")];
  return { pLoader, fLoader } as Partial<HlsConfig>;
}

export function attachHls(chunkpay: Chunkpay, hls: Hls): void {
  attachTo(hls, chunkpay, (getChunkpay) => installHooks(getChunkpay, hls));
}

function installHooks(getChunkpay: () => Chunkpay, hls: Hls): Player {
  Object.assign(hls.config, { getChunkpay });
  // The players of interstitials start from `userConfig`, which is the page's own object.
  Object.assign(hls, { userConfig: { ...hls.userConfig, getChunkpay } });
  guardPlayer(hls, getChunkpay);
  // Reading the names from the instance's class lets this package import only types from hls.js.
  const { Events } = hls.constructor as typeof Hls;
  hls.on(Events.DESTROYING, () => void getChunkpay().close());
  return { platform: "hls.js", getMedia: () => hls.media, prepareReload: () => prepareReload(hls) };
}

function createLoaderClass(firstChunkpay: Chunkpay, kind: PlayerRequest["kind"]): LoaderClass {
  /** The time to the first byte of the last fragment from the origin. */
  let latencyMs = 0;

  return class implements Loader<LoaderContext> {
    context: LoaderContext | null = null;
    readonly stats: Loader<LoaderContext>["stats"];
    readonly #hlsConfig: AttachedConfig;
    readonly #controller = new AbortController();
    /** The loader of hls.js that made the last request. */
    #inner: Loader<LoaderContext>;
    /** What `#inner` passed to its callback. */
    #outcome: { networkDetails: Parameters<LoaderCallbacks<LoaderContext>["onError"]>[2]; text: string } | undefined;
    /** Invariant: set only while a load is pending, so that each load ends with at most one callback. */
    #callbacks: LoaderCallbacks<LoaderContext> | undefined;

    constructor(hlsConfig: HlsConfig) {
      this.#hlsConfig = hlsConfig;
      // This covers a player that the page has not attached, such as that of an interstitial.
      guardLoaders(hlsConfig, () => this.#getChunkpay());
      this.#inner = new hlsConfig.loader(hlsConfig);
      this.stats = this.#inner.stats;
    }

    load(context: LoaderContext, config: LoaderConfiguration, callbacks: LoaderCallbacks<LoaderContext>): void {
      this.context = context;
      this.#callbacks = callbacks;
      this.stats.loading.start = performance.now();
      const { frag, rangeStart = 0, rangeEnd } = context as Partial<FragmentLoaderContext>;
      const headers = { ...context.headers };
      if (rangeEnd) headers.Range = formatRange({ start: rangeStart, end: rangeEnd });
      const request: PlayerRequest = {
        kind,
        url: context.url,
        headers,
        isRendition: String((context as Partial<PlaylistLoaderContext>).type) !== "manifest",
        // hls.js plays each interstitial in another instance with this configuration.
        isInterstitial: Boolean(this.#hlsConfig.assetPlayerId),
        startSeconds: frag?.start,
        signal: this.#controller.signal,
        send: (request) => this.#send(request, context, config),
      };
      void this.#getChunkpay()
        .load(request)
        .then((response) => this.#deliver(response, context));
    }

    abort(): void {
      const callbacks = this.#callbacks;
      this.destroy();
      if (this.context) callbacks?.onAbort?.(this.stats, this.context, null);
    }

    destroy(): void {
      this.stats.aborted ||= this.#callbacks !== undefined;
      this.#callbacks = undefined;
      this.#controller.abort();
      this.#inner.destroy();
    }

    getCacheAge(): number | null {
      return this.#inner.getCacheAge?.() ?? null;
    }

    #getChunkpay(): Chunkpay {
      return this.#hlsConfig.getChunkpay?.() ?? firstChunkpay;
    }

    #send(request: HttpRequest, context: LoaderContext, config: LoaderConfiguration): Promise<HttpResponse> {
      const hlsConfig = request.withCredentials ? addCredentials(this.#hlsConfig) : this.#hlsConfig;
      this.#inner = new hlsConfig.loader(hlsConfig);
      // hls.js watches these statistics, and abandons a fragment that loads too slowly.
      this.stats.loading.start = 0;
      this.#inner.stats = this.stats;
      const headers = { ...request.headers };
      delete headers.Range;
      const { start: rangeStart, end: rangeEnd } = parseRange(request) ?? { start: 0, end: 0 };
      const innerContext = { ...context, url: request.url, responseType: "arraybuffer", headers, rangeStart, rangeEnd };
      return new Promise((resolve) => {
        const finish = (status: number, url = request.url, data = new ArrayBuffer(0)) => resolve({ status, url, data });
        this.#controller.signal.addEventListener("abort", () => finish(0));
        this.#inner.load(innerContext, config, {
          onSuccess: ({ code = 200, url, data }, { loading }, _, networkDetails) => {
            this.#outcome = { networkDetails, text: "" };
            latencyMs = loading.first - loading.start;
            finish(code, url || request.url, data as ArrayBuffer);
          },
          onError: ({ code, text }, _, networkDetails) => {
            this.#outcome = { networkDetails, text };
            finish(code);
          },
          onTimeout: () => finish(TIMEOUT_STATUS),
        });
      });
    }

    #deliver(response: PlayerResponse, context: LoaderContext): void {
      const [callbacks, { stats }, { status, url, original }] = [this.#callbacks, this, response];
      this.#callbacks = undefined;
      const { networkDetails = null, text = "" } = (original && this.#outcome) ?? {};
      if (status === TIMEOUT_STATUS) return callbacks?.onTimeout(stats, context, networkDetails);
      if (!isSuccess(response)) return callbacks?.onError({ code: status, text }, context, networkDetails, stats);
      // The time of the verification, which follows the request, must not count as time of the transfer.
      const { loading } = stats;
      const firstByteMs = original ? loading.first - loading.start : Math.min(latencyMs, response.durationMs / 2);
      const transferMs = (loading.end - loading.first) * response.originShare;
      const durationMs = original ? firstByteMs + transferMs : response.durationMs;
      loading.end = performance.now();
      loading.start = loading.end - durationMs;
      loading.first = loading.start + firstByteMs;
      stats.loaded = stats.total = response.data.byteLength;
      const data = context.responseType === "arraybuffer" ? response.data : decodeText(response.data);
      if (kind === "playlist") deliveredPlaylists.add(stats);
      // With the option `progressive`, hls.js takes the data from this callback.
      callbacks?.onProgress?.(stats, context, data, networkDetails);
      callbacks?.onSuccess({ url, data, code: status }, stats, context, networkDetails);
    }
  };
}

/** Returns `config` with hooks that also send cookies. */
function addCredentials(config: HlsConfig): HlsConfig {
  return {
    ...config,
    xhrSetup(xhr, ...rest) {
      xhr.withCredentials = true;
      return config.xhrSetup?.call(this, xhr, ...rest);
    },
    fetchSetup(context, parameters: RequestInit) {
      const init: RequestInit = { ...parameters, credentials: "include" };
      return config.fetchSetup?.(context, init) ?? new Request(context.url, init);
    },
  };
}
