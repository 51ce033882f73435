import type { MediaPlayerClass } from "dashjs";
import type { Chunkpay } from "../chunkpay.js";
import { attachTo } from "./attachment.js";
import { deliveredRequests, guardPlayer } from "./dash-guard.js";
import { deferIndexes } from "./dash-indexes.js";
import { followLimit, lockRepresentations } from "./dash-tracks.js";
import type { Ladder, MediaType } from "../ladder.js";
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
    request: { type: string; mediaType?: string; startTime: number };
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
  // dash.js 5.0 has no external subtitles.
  const subtitleSource = player as { getExternalSubtitles?: () => Iterable<{ url: string }> };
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
  /** The page's own limits, and those with which this adapter has replaced them. */
  const replacedLimits: Partial<Record<MediaType, { pageKbps: number; appliedKbps: number }>> = {};
  let lockedLadder: Ladder | undefined;
  // A change of the setting also makes the rules of dash.js read the Representations again.
  const applyLimit = (type: MediaType, lowestPremium: number | undefined) => {
    const highestFree = lockedLadder?.findHighestFreeBitrate(type) ?? 0;
    const lockedBitsPerSecond = lowestPremium && Math.max(lowestPremium, highestFree + 1);
    const [replaced, currentKbps] = [
      replacedLimits[type],
      player.getSettings().streaming?.abr?.maxBitrate?.[type] ?? -1,
    ];
    const pageKbps = replaced?.appliedKbps === currentKbps ? replaced.pageKbps : currentKbps;
    const limits = [pageKbps, ((lockedBitsPerSecond ?? 0) - 1) / 1000].filter((limit) => limit > 0);
    const appliedKbps = limits.length > 0 ? Math.min(...limits) : -1;
    // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- The class exists only as a type.
    player.updateSettings({ streaming: { abr: { maxBitrate: { [type]: appliedKbps } } } });
    replacedLimits[type] = { pageKbps, appliedKbps };
  };
  lockRepresentations(player, () => lockedLadder);
  const isEntitled = () => getChunkpay().entitlement !== undefined;
  const selectTracks = followLimit(player, () => getChunkpay().ladder.hasPremium, isEntitled);
  const changeLock = deferIndexes(player, isEntitled);
  // dash.js has no event for its destruction, and its `extend` assigns every method again.
  const wrapDestroy = (original: () => void) => () => {
    void getChunkpay().close();
    original.call(player);
  };
  let destroy = wrapDestroy(player.destroy.bind(player));
  Object.defineProperty(player, "destroy", {
    get: () => destroy,
    set: (original: () => void) => (destroy = wrapDestroy(original)),
  });
  return {
    getMedia() {
      try {
        return player.getVideoElement();
      } catch {
        return undefined; // It throws until an element is attached.
      }
    },
    limitBitrate(video, audio, ladder) {
      changeLock(ladder, () => {
        lockedLadder = ladder;
        applyLimit("video", video);
        applyLimit("audio", audio);
        selectTracks(ladder);
      });
    },
  };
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
    const send: PlayerRequest["send"] = (httpRequest) => {
      const loadedBefore = reportedBytes;
      let reportedAt = performance.now();
      const handleProgress = ({ lengthComputable, loaded, total }: ProgressEvent) => {
        // dash.js needs two events, unless it finds the response in Resource Timing under its own URL.
        if (reportedBytes === 0 && loaded === total && httpRequest.url !== url)
          customData.onprogress?.({ lengthComputable, loaded: 0, total, time: 1 });
        const time = Math.max(performance.now() - reportedAt, 1);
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
        deliveredRequests.add(customData.request);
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
