import type { Chunk, Track } from "./manifest.js";

/** With less than this buffered, every request is urgent. */
const MIN_BUFFER_SECONDS = 1;
/** Players skip a gap of this length in the buffer. */
const GAP_SECONDS = 0.5;

interface Switch {
  titleSeconds: number;
  track: Track;
}

/** Relates the position of the media element to the title's play time, which adverts shift. */
export class Timeline {
  media: HTMLMediaElement | undefined;
  /** The title's play time minus the player's. */
  #offsetSeconds: number | undefined;
  #hasVideo = false;
  /** The title's play times from which the player has requested each main track, in ascending order. */
  #switches: Switch[] = [];

  /** The title's play time on screen, or undefined before the first request for a segment. */
  get playheadSeconds(): number | undefined {
    return this.media && this.#offsetSeconds !== undefined ? this.media.currentTime + this.#offsetSeconds : undefined;
  }

  /** The main track that the player has requested for the play time on screen. */
  get playedTrack(): Track | undefined {
    const playheadSeconds = this.playheadSeconds ?? 0;
    const started = this.#switches.filter(({ titleSeconds }) => titleSeconds <= playheadSeconds);
    return (started.pop() ?? this.#switches[0])?.track;
  }

  /** The play time that is buffered ahead of the position without a gap. */
  get bufferSeconds(): number {
    if (!this.media) return 0;
    const { buffered, currentTime } = this.media;
    let end = currentTime;
    for (let index = 0; index < buffered.length; index++) {
      if (buffered.start(index) <= end + GAP_SECONDS) end = Math.max(end, buffered.end(index));
    }
    return end - currentTime;
  }

  /**
   * Records that the player asks for `chunk`, whose segment starts at `startSeconds` on its timeline, or else at the
   * end of its buffer. It returns a function that computes the seconds until the segment is due.
   */
  recordRequest({ track, startSeconds: titleSeconds }: Chunk, startSeconds: number | undefined): () => number {
    const dueSeconds = startSeconds ?? (this.media?.currentTime ?? 0) + this.bufferSeconds;
    this.#hasVideo ||= track.kind === "video";
    if (track.kind === (this.#hasVideo ? "video" : "audio")) {
      this.#offsetSeconds = titleSeconds - dueSeconds;
      this.#recordTrack(track, titleSeconds);
    }
    let deadlineMs: number | undefined;
    return () => {
      // Shaka sets the rate to 0 while it buffers.
      if (!this.media || this.bufferSeconds < MIN_BUFFER_SECONDS || this.media.playbackRate === 0) return 0;
      const slackSeconds = (dueSeconds - this.media.currentTime) / Math.max(this.media.playbackRate, 1);
      // A player may also stay paused until it has this segment, so the slack runs out while the position stands still.
      deadlineMs ??= performance.now() + 1000 * slackSeconds;
      return Math.min(slackSeconds, (deadlineMs - performance.now()) / 1000);
    };
  }

  /** A request replaces those for later play times, as when a player abandons a segment or refills its buffer. */
  #recordTrack(track: Track, titleSeconds: number): void {
    const isKept = (earlier: Switch) => earlier.titleSeconds < titleSeconds && earlier.track.kind === track.kind;
    this.#switches = this.#switches.filter(isKept);
    if (this.#switches[this.#switches.length - 1]?.track !== track) this.#switches.push({ titleSeconds, track });
  }
}
