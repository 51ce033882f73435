// A page can register its own plugin for HTTP, and its response filters may run before or after that of the adapter.
import type shaka from "shaka-player";
import type { Verifier } from "../player.js";

type NetworkingEngine = shaka.net.NetworkingEngine;

/** A page may edit the text of a playlist, so its response stands for one that chunkpay has delivered. */
export const deliveredResponses = new WeakSet<shaka.extern.Response>();

/** Throws unless chunkpay has delivered `response`. */
export function checkPlaylist(response: shaka.extern.Response, verifier: Verifier): void {
  if (!deliveredResponses.has(response)) throw verifier.reportUnverified(response.uri);
}

/** Throws unless chunkpay has verified the data of `response`, and makes a later assignment of other data throw. */
export function checkSegment(response: shaka.extern.Response, verifier: Verifier): void {
  let verifiedData: unknown;
  const setData = (data: unknown) => {
    if (!verifier.isVerified(data)) throw verifier.reportUnverified(response.uri);
    verifiedData = data;
  };
  setData(response.data);
  Object.defineProperty(response, "data", { get: () => verifiedData, set: setData });
}

/** Registers filters that remain when the page clears all of its own. */
export function registerPermanentFilters(
  engine: NetworkingEngine,
  requestFilter: shaka.extern.RequestFilter,
  responseFilter: shaka.extern.ResponseFilter,
): void {
  const registerFilters = () => {
    engine.registerRequestFilter(requestFilter);
    engine.registerResponseFilter(responseFilter);
  };
  registerFilters();
  for (const name of ["clearAllRequestFilters", "clearAllResponseFilters"] as const) {
    const clearFilters = engine[name].bind(engine);
    engine[name] = () => {
      clearFilters();
      registerFilters();
    };
  }
}
