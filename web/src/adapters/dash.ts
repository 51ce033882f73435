import type { MediaPlayerClass } from "dashjs";
import type { Chunkpay } from "../chunkpay.js";
import { attachTo } from "./attachment.js";
import { type FragmentRequest, guardPlayer, recordDelivery } from "./dash-guard.js";
import { prepareReload, type SubtitleSource } from "./dash-reload.js";
import { formatLocation } from "../locations.js";
import { decodeText } from "../manifest.js";
import { isSuccess, type Player, type PlayerRequest } from "../player.js";
import { parseHeaders, sendXhr, type XhrResponse } from "./xhr.js";

// dash.js publishes no types for its loaders.

interface DashRequest {
  url: string;
  method: string;
  responseType?: string;
  headers: Record<string, string>;
  credentials: string;
  timeout: number;
  customData: {
    request: FragmentRequest;
    onprogress?: (event: { lengthComputable: boolean; loaded: number; total: number; time: number }) => void;
    onloadend?: () => void;
    onabort?: () => void;
    abort?: () => void;
  };
}

interface DashLoader {
  load(request: DashRequest, response: object): boolean;
  abort(): void;
  reset(): void;
  resetInitialSettings(): void;
}

/** The requests that carry no media. Every other type is verified. */
const UNVERIFIED_TYPES = ["ContentSteering", "license", "licenseCertificate", "DVBReporting", "CmcdEvent"];
const PLAYLIST_TYPES = ["MPD", "XLinkExpansion"];
/** dash.js uses the second for the segments of a low-latency MPD. */
const LOADER_NAMES = ["XHRLoader", "FetchLoader"];

/** Routes the MPD and segments of `player` through `chunkpay`. Call it before `player.initialize`. */
export function attachDash(chunkpay: Chunkpay, player: MediaPlayerClass): void {
  attachTo(player, chunkpay, (getChunkpay) => installHooks(getChunkpay, player));
}

function installHooks(getChunkpay: () => Chunkpay, player: MediaPlayerClass): Player {
  const subtitleSource = player as SubtitleSource;
  const isPageSubtitle = (url: string) =>
    Array.from(subtitleSource.getExternalSubtitles?.() ?? []).some(
      (subtitle) =>
        formatLocation(new URL(subtitle.url, document.baseURI)) === formatLocation(new URL(url, document.baseURI)),
    );
  function extendLoader(this: { parent: DashLoader }) {
    // dash.js copies the returned methods into `parent`, so this keeps the original ones.
    return createLoader(getChunkpay, isPageSubtitle, { ...this.parent });
  }
  for (const name of LOADER_NAMES) player.extend(name, extendLoader, true);
  guardPlayer(player, getChunkpay, isPageSubtitle);
  // dash.js has no event for its destruction, and no getter for the start time.
  observeCalls(player, "destroy", () => void getChunkpay().close());
  let initialSeconds: unknown;
  observeCalls(player, "initialize", (_view, _source, _autoPlay, startTime) => (initialSeconds = startTime));
  observeCalls(player, "attachSource", (_source, startTime) => (initialSeconds = startTime));
  return {
    platform: "dash.js",
    getMedia() {
      try {
        return player.getVideoElement();
      } catch {
        return undefined; // It throws until an element is attached.
      }
    },
    prepareReload: () => prepareReload(player, initialSeconds as number | undefined),
  };
}

/** Calls `observer` before each call of a method. It needs an accessor, since `extend` assigns every method again. */
function observeCalls(
  player: MediaPlayerClass,
  name: "destroy" | "initialize" | "attachSource",
  observer: (...parameters: unknown[]) => void,
): void {
  type Method = (...parameters: unknown[]) => unknown;
  let observed: Method;
  const setMethod = (method: Method) => {
    observed = (...parameters) => {
      observer(...parameters);
      return method.apply(player, parameters);
    };
  };
  setMethod(Reflect.get(player, name) as Method);
  Object.defineProperty(player, name, { get: () => observed, set: setMethod });
}

function createLoader(
  getChunkpay: () => Chunkpay,
  isPageSubtitle: (url: string) => boolean,
  parent: DashLoader,
): DashLoader {
  /** The abort functions of the pending requests. */
  const pending = new Set<() => void>();
  const abortThen = (method: keyof Omit<DashLoader, "load">) => () => {
    for (const abort of [...pending]) abort();
    parent[method]();
  };

  function load(request: DashRequest, response: object): boolean {
    const { url, headers, customData } = request;
    const { type, mediaType } = customData.request;
    if (UNVERIFIED_TYPES.includes(type) || request.method !== "GET" || (mediaType === "text" && isPageSubtitle(url)))
      return parent.load(request, response);
    const kind = PLAYLIST_TYPES.includes(type) ? "playlist" : "segment";
    const controller = new AbortController();
    const { signal } = controller;
    const abort = (customData.abort = () => {
      controller.abort();
      if (pending.delete(abort)) customData.onabort?.();
    });
    pending.add(abort);

    // dash.js measures throughput by these events. With their own times, they leave out any wait for peers.
    let reportedBytes = 0;
    const send: PlayerRequest["send"] = (httpRequest, originShare = 1) => {
      const loadedBefore = reportedBytes;
      let reportedAt = performance.now();
      const handleProgress = ({ lengthComputable, loaded, total }: ProgressEvent) => {
        // A probe of the origin may outlast the player's request.
        if (!pending.has(abort)) return;
        // dash.js needs two events, unless it finds the response in Resource Timing under its own URL.
        if (reportedBytes === 0 && loaded === total && httpRequest.url !== url)
          customData.onprogress?.({ lengthComputable, loaded: 0, total, time: 1 });
        const time = Math.max((performance.now() - reportedAt) * originShare, 1);
        [reportedAt, reportedBytes] = [performance.now(), loadedBefore + loaded];
        customData.onprogress?.({ lengthComputable, loaded: reportedBytes, total: loadedBefore + total, time });
      };
      const withCredentials = request.credentials === "include";
      return sendXhr(httpRequest, { withCredentials, timeoutMs: request.timeout, signal, handleProgress });
    };
    const startSeconds = Number.isFinite(customData.request.startTime) ? customData.request.startTime : undefined;
    void getChunkpay()
      .load({ kind, url, headers, startSeconds, signal, send })
      .then((result) => {
        if (signal.aborted) return;
        const { byteLength } = result.data;
        if (isSuccess(result) && reportedBytes === 0) {
          customData.onprogress?.({
            lengthComputable: true,
            loaded: byteLength,
            total: byteLength,
            time: result.durationMs,
          });
        }
        // A rule may abandon the request from inside that event.
        if (!pending.delete(abort)) return;
        const { statusText = "", headerText = "" } = (result.original ?? result) as Partial<XhrResponse>;
        const data = request.responseType === "arraybuffer" ? result.data : decodeText(result.data);
        Object.assign(response, {
          url: result.url,
          status: result.status,
          statusText,
          headers: parseHeaders(headerText),
          data,
        });
        recordDelivery(customData.request);
        customData.onloadend?.();
      });
    return true;
  }

  return {
    load,
    abort: abortThen("abort"),
    reset: abortThen("reset"),
    resetInitialSettings: abortThen("resetInitialSettings"),
  };
}
