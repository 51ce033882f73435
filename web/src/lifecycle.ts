// Settles a session whenever the browser may end its page without further notice.
import type { CoreMoney } from "./money.js";

/** Follows the life cycle of the page until the returned function is called. */
export function followPageLifecycle(session: CoreMoney, handleReturn: () => void): () => void {
  // After these events, no timer and no reply is certain to arrive.
  const suspendSession = () => void session.suspend();
  const resumeSession = () => void session.resume();
  const handleVisibilityChange = () => {
    // A hidden page still uploads, but a phone may discard it with no event. Unredeemed tokens stay in the wallet,
    // and lost ones are reported by the session.
    if (document.hidden) session.redeem().catch(() => undefined);
    else handleReturn();
  };
  const listeners: [EventTarget, string, () => void][] = [
    [window, "pagehide", suspendSession],
    [document, "freeze", suspendSession],
    [window, "pageshow", resumeSession],
    [document, "resume", resumeSession],
    [document, "visibilitychange", handleVisibilityChange],
  ];
  for (const [target, type, listener] of listeners) target.addEventListener(type, listener);
  return () => listeners.forEach(([target, type, listener]) => target.removeEventListener(type, listener));
}
