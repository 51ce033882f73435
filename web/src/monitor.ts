import { addListener } from "./compat.js";
import type { PlaybackReport } from "./core.js";

type State = "idle" | "starting" | "playing" | "rebuffering";

/** Measures the play time, start-up delay and rebuffering of a media element. */
export class PlaybackMonitor {
  #state: State = "idle";
  #measuredUntil = performance.now();
  #report: PlaybackReport = { playMs: 0, rebufferMs: 0, startupMs: 0 };

  /** Listens to `media` until `signal` aborts. */
  constructor(
    readonly media: HTMLMediaElement,
    signal: AbortSignal,
  ) {
    const transitions: Partial<Record<keyof HTMLMediaElementEventMap, () => State>> = {
      play: () => "starting",
      seeking: () => (media.paused ? "idle" : "starting"),
      // A seek within the buffer need not emit "playing".
      seeked: () => (!media.paused && media.readyState >= media.HAVE_FUTURE_DATA ? "playing" : this.#state),
      playing: () => "playing",
      waiting: () => (this.#state === "playing" ? "rebuffering" : this.#state),
      pause: () => "idle",
      emptied: () => "idle",
    };
    for (const [type, findState] of Object.entries(transitions)) {
      addListener(media, type, () => this.#enterState(findState()), signal);
    }
    if (media.autoplay || !media.paused) this.#state = "starting";
  }

  /** Returns the measurements since the previous call. */
  takeReport(): PlaybackReport {
    this.#enterState(this.#state);
    const report = this.#report;
    this.#report = { playMs: 0, rebufferMs: 0, startupMs: 0 };
    return report;
  }

  #enterState(state: State): void {
    // A start-up is reported as a whole, when it ends.
    if (this.#state === "starting" && state === "starting") return;
    const elapsedMs = performance.now() - this.#measuredUntil;
    if (this.#state === "playing") this.#report.playMs += elapsedMs;
    if (this.#state === "rebuffering") this.#report.rebufferMs += elapsedMs;
    if (this.#state === "starting" && state === "playing") this.#report.startupMs = elapsedMs;
    this.#measuredUntil += elapsedMs;
    this.#state = state;
  }
}
