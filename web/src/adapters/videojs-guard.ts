// A page can replace the request function of VHS, change a response in a hook, or play a source with another engine.
import type videojs from "video.js";
import type { Verifier } from "../player.js";

export type VideojsPlayer = ReturnType<typeof videojs>;

// video.js publishes no types for its streaming engine, VHS.

export interface RequestOptions {
  uri: string;
  requestType?: string;
  responseType?: string;
  timeout?: number;
  xhr?: object;
}

type ResponseCallback = (error: unknown, request: { response: unknown }) => void;

export interface Vhs {
  xhr: (options: RequestOptions, callback: ResponseCallback) => object;
}

/** The requests that carry no media. Every other type is verified. */
export const UNVERIFIED_TYPES = ["segment-key", "content-steering-manifest", "dash-clock-sync"];
/** Text has no identity, so its request stands for a playlist that chunkpay has delivered. */
export const deliveredRequests = new WeakSet();
const guardedEngines = new WeakSet<Vhs>();

/** Stops `player` at a source that any engine but a guarded VHS plays through Media Source Extensions. */
export function guardSources(player: VideojsPlayer, getVerifier: () => Verifier): void {
  player.on("loadstart", () => {
    const { vhs } = player.tech(true) as unknown as { vhs?: Vhs };
    const usesMediaSource = player.el().querySelector("video")?.currentSrc.startsWith("blob:");
    if (usesMediaSource && !(vhs && guardedEngines.has(vhs))) stopPlayer(player, getVerifier(), player.currentSrc());
  });
}

/** Stops `player` at a response that chunkpay has not verified, whatever `vhs.xhr` is or becomes. */
export function guardEngine(player: VideojsPlayer, vhs: Vhs, getVerifier: () => Verifier): void {
  guardedEngines.add(vhs);
  const sendGuarded = (sendRequest: Vhs["xhr"], _this: unknown, [options, callback]: Parameters<Vhs["xhr"]>) => {
    const { uri, requestType = "", responseType } = options;
    if (UNVERIFIED_TYPES.includes(requestType)) return sendRequest(options, callback);
    return sendRequest(options, (error, request) => {
      const isVerified = () =>
        responseType === "arraybuffer" ? getVerifier().isVerified(request.response) : deliveredRequests.has(request);
      if (error || !request.response || isVerified()) callback(error, request);
      else stopPlayer(player, getVerifier(), uri);
    });
  };
  let guarded: Vhs["xhr"];
  // The page's hooks on this player are properties of the function, which a Proxy passes on.
  const setFunction = (sendRequest: Vhs["xhr"]) => {
    guarded = new Proxy(sendRequest, { apply: sendGuarded });
  };
  setFunction(vhs.xhr);
  Object.defineProperty(vhs, "xhr", { get: () => guarded, set: setFunction });
}

function stopPlayer(player: VideojsPlayer, verifier: Verifier, url: string): void {
  const { message } = verifier.reportUnverified(url);
  (player.tech(true) as unknown as { disposeSourceHandler(): void }).disposeSourceHandler();
  const media = player.el().querySelector("video");
  media?.removeAttribute("src");
  media?.load();
  player.error(message);
}
