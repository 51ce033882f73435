// The timers of Go's runtime: the build gives it these functions in place of the global ones.
//
// A hidden tab runs its timers once a second, which would leave the upload link idle between two pieces. The timers of
// a worker are not throttled, so a page that uploads also asks one. If the page's Content-Security-Policy forbids
// `blob:` workers, the page's own timer still fires.

const WORKER_SOURCE = "onmessage = ({ data: [id, delayMs] }) => setTimeout(() => postMessage(id), delayMs);";

const callbacks = new Map<number, () => void>();
let isUploading = false;
let worker: Worker | undefined;

/** Keeps the module's timers accurate in a hidden tab from now on. */
export function enableHiddenTimers(): void {
  isUploading = true;
}

export function setTimeout(callback: () => void, delayMs: number): number {
  const id = self.setTimeout(() => runCallback(id), delayMs);
  callbacks.set(id, callback);
  if (isUploading && document.hidden) getWorker()?.postMessage([id, delayMs]);
  return id;
}

export function clearTimeout(id: number): void {
  self.clearTimeout(id);
  callbacks.delete(id);
}

function runCallback(id: number): void {
  const callback = callbacks.get(id);
  clearTimeout(id);
  callback?.();
}

function getWorker(): Worker | undefined {
  if (worker) return worker;
  try {
    worker = new Worker(URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" })));
    worker.onmessage = ({ data }: MessageEvent<number>) => runCallback(data);
  } catch {
    isUploading = false; // Some browsers report the policy by throwing.
  }
  return worker;
}
