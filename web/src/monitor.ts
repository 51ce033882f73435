import { addListener } from "./compat.js";
import type { PlaybackReport } from "./core.js";
import type { Player } from "./player.js";
import type { Timeline } from "./timeline.js";

type State = "idle" | "starting" | "playing" | "rebuffering";

/** The index is the protocol's `Platform`. */
const PLATFORMS: Player["platform"][] = [undefined, "hls.js", "shaka", "dash.js", "video.js"];
/** The protocol's `LowBufferSeconds`. */
const LOW_BUFFER_SECONDS = 6;
/** A buffer that ends this close to the end of the media is complete. */
const END_TOLERANCE_SECONDS = 1;

/** Measures the play time, bit rate, buffer, start-up delay and stalls of a media element. */
export class PlaybackMonitor {
  readonly #timeline: Timeline;
  #state: State = "idle";
  #measuredUntil = performance.now();
  #report: PlaybackReport;

  /** Listens to `media`, which is that of `timeline`, until `signal` aborts. */
  constructor(
    readonly media: HTMLMediaElement,
    timeline: Timeline,
    platform: Player["platform"],
    signal: AbortSignal,
  ) {
    this.#timeline = timeline;
    this.#report = createReport(Math.max(PLATFORMS.indexOf(platform), 0));
    const interrupt = () => (this.#state === "playing" && !media.seeking ? "rebuffering" : this.#state);
    const resume = () => {
      const canPlay = !media.paused && media.playbackRate !== 0 && media.readyState >= media.HAVE_FUTURE_DATA;
      return canPlay ? "playing" : this.#state;
    };
    const transitions: Partial<Record<keyof HTMLMediaElementEventMap, () => State>> = {
      play: () => "starting",
      seeking: () => (media.paused ? "idle" : "starting"),
      // A seek within the buffer need not emit "playing".
      seeked: resume,
      playing: resume,
      waiting: interrupt,
      // Shaka sets the rate to 0 while it buffers, so the element never runs out of data.
      ratechange: () => (media.playbackRate === 0 ? interrupt() : resume()),
      // Unlike a timer, this event is not throttled in a background tab.
      timeupdate: () => this.#state,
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
    this.#report = createReport(report.platform);
    return report;
  }

  #enterState(state: State): void {
    // A start-up is reported as a whole, when it ends.
    if (this.#state === "starting" && state === "starting") return;
    const elapsedMs = performance.now() - this.#measuredUntil;
    if (this.#state === "playing") this.#recordPlay(elapsedMs);
    if (this.#state === "rebuffering") this.#report.rebufferMs += elapsedMs;
    if (this.#state !== "rebuffering" && state === "rebuffering") this.#report.stallCount++;
    if (this.#state === "starting" && state === "playing") this.#report.startupMs = elapsedMs;
    this.#measuredUntil += elapsedMs;
    this.#state = state;
  }

  #recordPlay(elapsedMs: number): void {
    const { bufferSeconds, playedTrack } = this.#timeline;
    const isComplete = this.media.currentTime + bufferSeconds > this.media.duration - END_TOLERANCE_SECONDS;
    this.#report.playMs += elapsedMs;
    this.#report.playedKib += (elapsedMs * (playedTrack?.bytesPerMs ?? 0)) / 1024;
    if (bufferSeconds < LOW_BUFFER_SECONDS && !isComplete) this.#report.lowBufferMs += elapsedMs;
  }
}

function createReport(platform: number): PlaybackReport {
  return { platform, playMs: 0, playedKib: 0, lowBufferMs: 0, rebufferMs: 0, stallCount: 0, startupMs: 0 };
}
