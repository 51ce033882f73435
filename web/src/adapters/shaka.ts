import type shaka from "shaka-player";
import type { Chunkpay } from "../chunkpay.js";
import { attachTo } from "./attachment.js";
import { TIMEOUT_STATUS } from "../errors.js";
import { checkPlaylist, checkSegment, deliveredResponses, registerPermanentFilters } from "./shaka-guard.js";
import { ShakaReloader } from "./shaka-reload.js";
import { isHttp } from "../locations.js";
import { decodeText } from "../manifest.js";
import { type HttpRequest, type HttpResponse, isSuccess, type Player, type PlayerRequest } from "../player.js";

type Shaka = typeof shaka;
type Plugin = shaka.extern.SchemePlugin;
type ShakaRequest = shaka.extern.Request;

/** What the request filter of an attached player knows about a request. */
interface Route extends Pick<PlayerRequest, "kind" | "startSeconds"> {
  chunkpay: Chunkpay;
  connectionTimeoutMs: number;
  stallTimeoutMs: number;
}

/** Shaka has one plugin for each scheme in the whole page. It sends the requests that are not in this map as usual. */
const routes = new WeakMap<ShakaRequest, Route>();
/** The requests of Shaka's separate player for interstitials, which has copies of the attached player's filters. */
const interstitialRequests = new WeakSet<ShakaRequest>();
/** The URIs of a request that chunkpay has accepted or created although their scheme is not HTTP. */
const acceptedUris = new WeakMap<ShakaRequest, string[]>();

/** The requests that carry no media. Every other type is verified. */
const UNVERIFIED_TYPES = [
  "LICENSE",
  "APP",
  "TIMING",
  "SERVER_CERTIFICATE",
  "KEY",
  "ADS",
  "CONTENT_STEERING",
  "CMCD",
  "SESSION_DATA",
  "FINGERPRINT",
  "PLAYLIST",
  "EVENT_CALLBACK",
] as const;
const HLS_TYPE_PATTERN = /^(application|audio)\/(x-|vnd\.apple\.)?mpegurl\s*(;|$)/i;
const DASH_TYPE_PATTERN = /^(application\/dash\+xml|video\/vnd\.mpeg\.dash\.mpd)\s*(;|$)/i;
/** One of these events precedes the first request for an interstitial. */
const INTERSTITIAL_EVENTS = ["ad-cue-points-changed", "ad-interstitial-preload", "ad-break-started", "ad-started"];

/** Routes the manifests and segments of `player` through `chunkpay`. Call it after `configure` and before `load`. */
export function attachShaka(chunkpay: Chunkpay, player: shaka.Player, library: Shaka): void {
  attachTo(player, chunkpay, (getChunkpay) => installHooks(getChunkpay, player, library));
}

function installHooks(getChunkpay: () => Chunkpay, player: shaka.Player, library: Shaka): Player {
  const { NetworkingEngine } = library.net;
  const { RequestType, PluginPriority } = NetworkingEngine;
  for (const scheme of ["http", "https"]) {
    NetworkingEngine.registerScheme(scheme, createPlugin(library), PluginPriority.APPLICATION, true);
  }
  const classifyRequest = (
    type: shaka.net.NetworkingEngine.RequestType,
    context: shaka.extern.RequestContext | undefined,
  ) => {
    // These are the subtitles, thumbnails and chapters that the page has added.
    const isOfPage = type === RequestType.SEGMENT && (!context || context.stream?.external);
    if (UNVERIFIED_TYPES.some((name) => RequestType[name] === type) || isOfPage) return undefined;
    return type === RequestType.MANIFEST ? "playlist" : "segment";
  };
  // If the HEAD request fails, Shaka repeats the same object with GET.
  const probes = new WeakSet<ShakaRequest>();

  const filterRequest: shaka.extern.RequestFilter = async (type, request, context) => {
    const kind = classifyRequest(type, context);
    if (!kind) return;
    // Streamed data would reach the decoder before it is verified.
    request.streamDataCallback = null;
    if (kind === "playlist" && request.method === "HEAD") probes.add(request);
    if (request.method !== "GET") return;
    for (const url of request.uris) {
      if (isHttp(new URL(url, document.baseURI))) continue;
      const checkedUrl = await checkOtherScheme(getChunkpay(), kind, url, request);
      request.uris = request.uris.map((uri) => (uri === url ? checkedUrl : uri));
      acceptedUris.set(request, [...(acceptedUris.get(request) ?? []), checkedUrl]);
    }
    if (routes.has(request)) return;
    const { connectionTimeout: connectionTimeoutMs, stallTimeout: stallTimeoutMs } = request.retryParameters;
    routes.set(request, {
      chunkpay: getChunkpay(),
      kind,
      startSeconds: context?.segment?.getStartTime(),
      connectionTimeoutMs,
      stallTimeoutMs,
    });
    // These timeouts must not run during a wait for peers or for the manifest, so the plugin applies them to each
    // request to the origin.
    request.retryParameters.connectionTimeout = request.retryParameters.stallTimeout = 0;
  };

  const filterResponse: shaka.extern.ResponseFilter = (type, response, context) => {
    const { originalRequest, originalUri, headers } = response;
    // For a URL without a known extension, the CDN's media type could make Shaka pass it to the media element as it is.
    const isSourceProbe =
      probes.has(originalRequest) &&
      !interstitialRequests.has(originalRequest) &&
      player.getLoadMode() !== library.Player.LoadMode.MEDIA_SOURCE;
    if (isSourceProbe) headers["content-type"] = selectParsedType(library, headers["content-type"] ?? "");
    // The plugin of a page need not set `originalRequest`.
    const isHead = (originalRequest as ShakaRequest | undefined)?.method === "HEAD";
    if (isHead || acceptedUris.get(originalRequest)?.includes(originalUri)) return;
    const kind = classifyRequest(type, context);
    if (kind === "playlist") checkPlaylist(response, getChunkpay());
    if (kind === "segment") checkSegment(response, getChunkpay());
  };
  const engine = player.getNetworkingEngine();
  if (engine) registerPermanentFilters(engine, filterRequest, filterResponse);

  const adManager = player.getAdManager();
  const markRequest: shaka.extern.RequestFilter = (_, request) => void interstitialRequests.add(request);
  for (const type of INTERSTITIAL_EVENTS) {
    adManager?.addEventListener(type, () =>
      adManager.getInterstitialPlayer()?.getNetworkingEngine()?.registerRequestFilter(markRequest),
    );
  }

  const reloader = new ShakaReloader(player, library);
  // Shaka has no event for its destruction.
  const destroy = player.destroy.bind(player);
  player.destroy = () => {
    void getChunkpay().close();
    return destroy();
  };
  return {
    platform: "shaka",
    getMedia: () => player.getMediaElement(),
    prepareReload: () => reloader.prepareReload(),
  };
}

/** Returns a constant for which this build of Shaka has a parser, so that Shaka never interprets the CDN's `mediaType`. */
function selectParsedType(library: { hls?: object; dash?: object }, mediaType: string): string {
  if (library.hls && HLS_TYPE_PATTERN.test(mediaType)) return "application/x-mpegurl";
  if (library.dash && DASH_TYPE_PATTERN.test(mediaType)) return "application/dash+xml";
  throw new Error(`the source has the media type "${mediaType}", expected one that Shaka parses as HLS or DASH`);
}

/** Only HTTP reaches the plugin. So this returns a URL with the response that chunkpay gives for `url`, or rejects. */
async function checkOtherScheme(
  chunkpay: Chunkpay,
  kind: PlayerRequest["kind"],
  url: string,
  request: ShakaRequest,
): Promise<string> {
  const response = await chunkpay.load({
    kind,
    url,
    headers: {},
    isInterstitial: interstitialRequests.has(request),
    signal: new AbortController().signal,
    // No segment at such a URL is verified, so its bytes do not matter.
    send: async () => ({
      status: 200,
      url,
      data: kind === "playlist" ? await (await fetch(url)).arrayBuffer() : new ArrayBuffer(0),
    }),
  });
  if (response.original) return url;
  if (kind === "playlist" && isSuccess(response))
    return `data:text/plain,${encodeURIComponent(decodeText(response.data))}`;
  throw new Error(`chunkpay refused a ${kind} with the scheme ${new URL(url).protocol}`);
}

function createPlugin({ net, util }: Shaka): Plugin {
  const defaultPlugin = net.HttpFetchPlugin.isSupported() ? net.HttpFetchPlugin : net.HttpXHRPlugin;
  const sendWithDefault: Plugin = (...all) => defaultPlugin.parse(...all) as ReturnType<Plugin>;
  const { Code, Category, Severity } = util.Error;
  const createError = (code: shaka.util.Error.Code, ...data: unknown[]) =>
    new util.Error(Severity.RECOVERABLE, Category.NETWORK, code, ...data);

  return (uri, request, type, reportProgress, reportHeaders, config) => {
    const route = routes.get(request);
    if (!route) return sendWithDefault(uri, request, type, reportProgress, reportHeaders, config);
    const controller = new AbortController();
    /** The result of the last request to the origin. It is empty before the first. */
    let last: { response?: shaka.extern.Response; durationMs?: number; error?: unknown } = {};

    const send = async ({ url, headers, withCredentials }: HttpRequest, originShare = 1): Promise<HttpResponse> => {
      const allowCrossSiteCredentials = withCredentials ?? request.allowCrossSiteCredentials;
      const inner = { ...request, headers, allowCrossSiteCredentials };
      const startedAt = (request.requestStartTime = Date.now());
      let [hasTimedOut, timer] = [false as boolean, 0];
      const restartTimer = (timeoutMs: number) => {
        clearTimeout(timer);
        if (timeoutMs) timer = setTimeout(() => void ((hasTimedOut = true), operation.abort()), timeoutMs);
      };
      const handleProgress: typeof reportProgress = (timeMs, ...progress) => {
        restartTimer(route.stallTimeoutMs);
        reportProgress(timeMs * originShare, ...progress);
      };
      const operation = sendWithDefault(url, inner, type, handleProgress, reportHeaders, config);
      controller.signal.addEventListener("abort", () => void operation.abort());
      restartTimer(route.connectionTimeoutMs);
      try {
        const response = await operation.promise;
        last = { response, durationMs: (Date.now() - startedAt) * originShare };
        return { status: response.status ?? 200, url: response.uri, data: response.data as ArrayBuffer };
      } catch (cause) {
        const error = (hasTimedOut ? createError(Code.TIMEOUT, url, type) : cause) as { code: number; data: unknown[] };
        last = { error };
        const statuses: Partial<Record<number, number>> = {
          [Code.BAD_HTTP_STATUS]: Number(error.data[1]),
          [Code.TIMEOUT]: TIMEOUT_STATUS,
        };
        return { status: statuses[error.code] ?? 0, url, data: new ArrayBuffer(0) };
      } finally {
        clearTimeout(timer);
      }
    };

    const { kind, startSeconds, chunkpay } = route;
    const loading = chunkpay
      .load({
        kind,
        startSeconds,
        isInterstitial: interstitialRequests.has(request),
        url: uri,
        headers: request.headers,
        signal: controller.signal,
        send,
      })
      .then((response): shaka.extern.Response => {
        const { status, url, data, original, durationMs } = response;
        if (controller.signal.aborted) throw createError(Code.OPERATION_ABORTED, uri, type);
        if (original && "error" in last) throw last.error;
        if (original && last.response) return { ...last.response, originalRequest: request, timeMs: last.durationMs };
        if (status === 0) throw createError(Code.HTTP_ERROR, uri, null, type);
        if (!isSuccess(response)) throw createError(Code.BAD_HTTP_STATUS, uri, status, null, {}, type, url);
        const headers = kind === "playlist" && last.response ? last.response.headers : {};
        return { uri: url, originalUri: uri, originalRequest: request, data, status, headers, timeMs: durationMs };
      })
      .then((response) => {
        deliveredResponses.add(response);
        return response;
      });
    return new util.AbortableOperation(loading, () => {
      controller.abort();
      return Promise.resolve();
    });
  };
}
