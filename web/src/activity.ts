/** A player that is filling its buffer leaves shorter pauses than this between two requests. */
const MIN_PAUSE_MS = 500;
/** After this time without a request, the player is not about to start. */
const IDLE_MS = 900;
/** A pause with less than this buffered is no sign of a full buffer. */
const MIN_FULL_BUFFER_SECONDS = 2;

/** Tells from a player's requests whether it has all the buffer that it asks for, which may be less than the floor. */
export class PlayerActivity {
  #pendingSegmentCount = 0;
  /** The last start or end of a request. */
  #activeAtMs = performance.now();
  #hasPaused = false;

  get isSatisfied(): boolean {
    return this.#hasPaused || this.#getIdleMs() >= IDLE_MS;
  }

  /** Records the start of a request, and returns the function that records its end. */
  startRequest(isSegment: boolean, bufferSeconds: number): () => void {
    // On a narrow link, the pauses may all fall between two readings of `isSatisfied`.
    this.#hasPaused ||= bufferSeconds >= MIN_FULL_BUFFER_SECONDS && this.#getIdleMs() >= MIN_PAUSE_MS;
    const record = (change: number) => {
      if (isSegment) this.#pendingSegmentCount += change;
      this.#activeAtMs = performance.now();
    };
    record(1);
    return () => record(-1);
  }

  #getIdleMs(): number {
    return this.#pendingSegmentCount === 0 ? performance.now() - this.#activeAtMs : 0;
  }
}
