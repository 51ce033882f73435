/** How long a service may take before the page says that it is not answering. */
const OVERDUE_MS = 4000;

/** Repeats one request to a service, and knows whether the service is answering. */
export class Probe {
  readonly #sendRequest: () => Promise<unknown>;
  /** When the oldest request that has had no answer was sent. */
  #unansweredSince: number | undefined;
  #isRunning = false;
  #isRepeatDue = false;

  constructor(sendRequest: () => Promise<unknown>, intervalMs: number) {
    this.#sendRequest = sendRequest;
    setInterval(() => void (this.#isRunning || this.run()), intervalMs);
  }

  get isSilent(): boolean {
    return this.#unansweredSince !== undefined && performance.now() - this.#unansweredSince > OVERDUE_MS;
  }

  /** Sends the request now, or after the one in progress. */
  async run(): Promise<void> {
    this.#isRepeatDue = true;
    if (this.#isRunning) return;
    this.#isRunning = true;
    while (this.#isRepeatDue) {
      this.#isRepeatDue = false;
      this.#unansweredSince ??= performance.now();
      await this.#sendRequest().then(
        () => (this.#unansweredSince = undefined),
        () => undefined,
      );
    }
    this.#isRunning = false;
  }
}
