// Settles a session whenever the browser may end its page without further notice, and tells it of a new network.
import type { CoreConnection } from "./core.js";
import { getNetworkInformation } from "./settings.js";

/** A page that still runs this long after `beforeunload` has stayed, as after a download or a cancelled exit. */
const UNLOAD_TIMEOUT_MS = 10_000;

/** Follows the life cycle of the page until the returned function is called. */
export function followPageLifecycle(
  session: Pick<CoreConnection, "suspend" | "resume" | "redeem" | "handleNetworkChange">,
  handleReturn?: () => void,
): () => void {
  let resumeTimer: number | undefined;
  const resumeSession = () => void session.resume();
  // After these events, no timer and no reply is certain to arrive.
  const suspendSession = () => {
    clearTimeout(resumeTimer);
    void session.suspend();
  };
  // `pagehide` is too late in Firefox. On a navigation it has closed the WebSocket by then, and when a tab closes it
  // may abort the handler.
  const handleBeforeUnload = () => {
    suspendSession();
    resumeTimer = setTimeout(resumeSession, UNLOAD_TIMEOUT_MS);
  };
  const handleVisibilityChange = () => {
    // A hidden page still uploads, but a phone may discard it with no event. Unredeemed tokens stay in the wallet,
    // and lost ones are reported by the session.
    if (document.hidden) session.redeem().catch(() => undefined);
    else handleReturn?.();
  };
  const network = getNetworkInformation();
  let networkType = network?.type;
  const reportNetworkChange = () => {
    networkType = network?.type;
    void session.handleNetworkChange();
  };
  // The event also follows each new estimate of the link's speed.
  const handleNetworkEvent = () => {
    if (network?.type !== networkType && navigator.onLine) reportNetworkChange();
  };
  const listeners: [EventTarget, string, () => void][] = [
    [window, "beforeunload", handleBeforeUnload],
    [window, "pagehide", suspendSession],
    [document, "freeze", suspendSession],
    [window, "pageshow", resumeSession],
    [document, "resume", resumeSession],
    [document, "visibilitychange", handleVisibilityChange],
    [window, "online", reportNetworkChange],
  ];
  if (network) listeners.push([network, "change", handleNetworkEvent]);
  for (const [target, type, listener] of listeners) target.addEventListener(type, listener);
  return () => {
    clearTimeout(resumeTimer);
    for (const [target, type, listener] of listeners) target.removeEventListener(type, listener);
  };
}
