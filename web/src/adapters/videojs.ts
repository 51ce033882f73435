import type videojs from "video.js";
import type { Chunkpay } from "../chunkpay.js";
import { attachTo } from "./attachment.js";
import { TIMEOUT_STATUS } from "../errors.js";
import { decodeText } from "../manifest.js";
import { formatRange, type Player, type PlayerRequest } from "../player.js";
import { deliveredRequests, guardEngine, guardSources, UNVERIFIED_TYPES, type Vhs } from "./videojs-guard.js";
import { prepareReload } from "./videojs-reload.js";
import { parseHeaders, sendXhr, type XhrResponse } from "./xhr.js";

/** The first version whose VHS sets `requestType`, without which a key and a segment look alike. */
const MIN_VERSION = "8.11.8";
/** The timeout that VHS gives a request that names none. */
const DEFAULT_TIMEOUT_MS = 45_000;

const PLAYLIST_TYPES = ["hls-playlist", "dash-manifest"];
/** The most bytes that VHS needs to detect a container. */
const CONTAINER_PROBE_BYTES = 376;

/** Routes the playlists and segments of `player` through `chunkpay`. Call it before `player.src`. */
export function attachVideojs(chunkpay: Chunkpay, player: ReturnType<typeof videojs>): void {
  attachTo(player, chunkpay, (getChunkpay) => installHooks(getChunkpay, player));
}

function installHooks(getChunkpay: () => Chunkpay, player: ReturnType<typeof videojs>): Player {
  checkVersion(player);
  guardSources(player, getChunkpay);
  // Each source has an engine of its own.
  player.on("xhr-hooks-ready", () => {
    const { vhs } = player.tech(true) as unknown as { vhs: Vhs };
    vhs.xhr = routeRequests(vhs.xhr, getChunkpay);
    guardEngine(player, vhs, getChunkpay);
  });
  player.on("dispose", () => void getChunkpay().close());
  return {
    platform: "video.js",
    getMedia: () => player.el().querySelector("video"),
    prepareReload: () => prepareReload(player),
  };
}

function checkVersion(player: { version?: () => Partial<Record<string, string>> }): void {
  const version = player.version?.()["video.js"];
  if (!version || version.localeCompare(MIN_VERSION, "en", { numeric: true }) < 0)
    throw new TypeError(`the version of video.js is ${version ?? "unknown"}, expected ${MIN_VERSION} or later`);
}

/** Wraps `sendRequest`. An `onRequest` hook on a player would disable the page's hooks on `videojs.Vhs.xhr`. */
function routeRequests(sendRequest: Vhs["xhr"], getChunkpay: () => Chunkpay): Vhs["xhr"] {
  // The page's hooks on this player are properties of the function, which a Proxy passes on.
  return new Proxy(sendRequest, {
    apply(_target, _this, [options, callback]: Parameters<Vhs["xhr"]>) {
      const { requestType = "" } = options;
      if (UNVERIFIED_TYPES.includes(requestType)) return sendRequest(options, callback);
      const kind = PLAYLIST_TYPES.includes(requestType) ? "playlist" : "segment";
      // The timeout must not run during a wait for peers, so it applies to each request to the origin.
      const xhr = createXhr(getChunkpay(), kind, "timeout" in options ? (options.timeout ?? 0) : DEFAULT_TIMEOUT_MS);
      return sendRequest({ ...options, timeout: 0, xhr }, callback);
    },
  });
}

/** Returns the part of an XMLHttpRequest that VHS uses. */
function createXhr(chunkpay: Chunkpay, kind: PlayerRequest["kind"], timeoutMs: number) {
  const controller = new AbortController();
  const { signal } = controller;
  const request = { kind, url: "", headers: {} as Record<string, string>, signal };
  let headerText = "";
  let isContainerProbe = false;
  /** The time of the last request to the origin, without the verification that follows it. */
  let originMs = 0;

  const send: PlayerRequest["send"] = async (httpRequest) => {
    xhr.requestTime = Date.now();
    const handleProgress = ({ lengthComputable, loaded, total }: ProgressEvent) =>
      xhr.dispatchEvent(new ProgressEvent("progress", { lengthComputable, loaded, total }));
    const response = await sendXhr(httpRequest, {
      withCredentials: xhr.withCredentials,
      timeoutMs,
      signal,
      handleProgress,
    });
    originMs = Date.now() - xhr.requestTime;
    return response;
  };

  const xhr = Object.assign(new EventTarget(), {
    readyState: 0,
    status: 0,
    responseType: "",
    responseURL: "",
    response: null as ArrayBuffer | string | null,
    responseText: "",
    withCredentials: false,
    /** VHS measures the bandwidth from this time on. */
    requestTime: 0,
    onload: (): void => undefined,
    onabort: (): void => undefined,
    ontimeout: undefined as ((error: Error) => void) | undefined,
    open: (_method: string, url: string) => void (request.url = url),
    setRequestHeader: (name: string, value: string) => void (request.headers[name] = value),
    /** VHS calls this only to read the start of a whole file as text, and takes the index from what it gets. */
    overrideMimeType(): void {
      isContainerProbe = true;
      request.headers.Range = formatRange({ start: 0, end: CONTAINER_PROBE_BYTES });
    },
    getAllResponseHeaders: () => headerText,
    getResponseHeader: (name: string) => parseHeaders(headerText)[name.toLowerCase()] ?? null,
    abort(): void {
      controller.abort();
      xhr.onabort();
      xhr.dispatchEvent(new ProgressEvent("loadend"));
    },
    send(): void {
      void chunkpay.load({ ...request, send }).then((result) => {
        const { status, url, data, original, durationMs, originShare } = result;
        if (signal.aborted) return;
        xhr.requestTime = Date.now() - Math.ceil(original ? originMs * originShare : durationMs);
        headerText = ((original ?? result) as Partial<XhrResponse>).headerText ?? "";
        const decodeProbe = () => String.fromCharCode(...new Uint8Array(data.slice(0, CONTAINER_PROBE_BYTES)));
        const text =
          xhr.responseType === "arraybuffer" ? undefined : isContainerProbe ? decodeProbe() : decodeText(data);
        Object.assign(xhr, {
          readyState: 4,
          status,
          responseURL: url,
          response: text ?? data,
          responseText: text ?? "",
        });
        deliveredRequests.add(xhr);
        // VHS reads a probe in this event, and aborts it. It takes the end of one for a failure.
        if (isContainerProbe && data.byteLength > 0) xhr.dispatchEvent(new ProgressEvent("progress"));
        if (controller.signal.aborted) return;
        if (status !== TIMEOUT_STATUS) xhr.onload();
        else xhr.ontimeout?.(Object.assign(new Error("XMLHttpRequest timeout"), { code: "ETIMEDOUT" }));
        xhr.dispatchEvent(new ProgressEvent("loadend"));
      });
    },
  });
  return xhr;
}
