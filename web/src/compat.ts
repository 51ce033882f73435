// What old TVs lack. The package never changes a global, and evaluates no newer API before it has checked for it.

/** Whether the platform can verify a title, as Chromium can from version 67. Otherwise the player is left alone. */
export const isSupported =
  typeof self === "object" && ["AbortController", "BigInt", "fetch"].every((name) => name in self);

/** Returns an AbortController or, on an unsupported platform, a substitute whose signal emits no event. */
export function createAbortController(): AbortController {
  if (typeof AbortController === "function") return new AbortController();
  const signal = Object.assign(document.createTextNode(""), { aborted: false });
  return { signal: signal as unknown as AbortSignal, abort: () => void (signal.aborted = true) };
}

/** Adds `listener` until `signal` aborts. The option `signal` of addEventListener needs Chromium 90. */
export function addListener(target: EventTarget, type: string, listener: (event: Event) => void, signal: AbortSignal) {
  if (signal.aborted) return;
  target.addEventListener(type, listener);
  signal.addEventListener("abort", () => target.removeEventListener(type, listener));
}
