// The spends of one wallet, of which at most one is pending.
import type { CoreConnection } from "./core.js";
import { convertError } from "./errors.js";
import { ChunkpayError, type Order, type Quote, type SpendStatus, type Spent } from "./types.js";

export interface SpendObserver {
  /** Runs before the state `completed` is reported. */
  applySpent(spent: Spent): Promise<void>;
  /** Returns whether an open title has received `status`. */
  reportStatus(status: SpendStatus): boolean;
}

/** Returns the status of `order` after an attempt that failed with `error`. */
function classifyFailure(order: Order, error: ChunkpayError, isPending: boolean): SpendStatus {
  if (isPending) return { ...order, state: "pending" };
  return { ...order, state: error.code === "unknown" ? "unknown" : "refused", error };
}

/**
 * A spend that never left is refused without the ledger, so the refusal cannot tell that another tab or device has
 * bought from the same quote. The viewer would try again from a new quote, and pay twice. So this class corrects the
 * refusal as soon as a quote shows that purchase.
 */
export class RefusalCorrector {
  #status: SpendStatus | undefined;
  #quote: Quote | undefined;

  /** Returns the status to report in place of `status`. */
  recordStatus(status: SpendStatus): SpendStatus {
    this.#status = status;
    return this.#takeCorrection() ?? status;
  }

  /** Returns the status that replaces the last one, if `quote` has made that wrong. */
  recordQuote(quote: Quote): SpendStatus | undefined {
    this.#quote = quote;
    return this.#takeCorrection();
  }

  #takeCorrection(): SpendStatus | undefined {
    const [status, latest] = [this.#status, this.#quote];
    if (status?.error?.code !== "unavailable" || !status.quote || !latest) return undefined;
    const field = status.purpose === "quality" ? "qualityExpiresAtMs" : "billSpent";
    if (latest[field] <= status.quote[field]) return undefined;
    const message = `${field} has risen from ${status.quote[field]} to ${latest[field]} since the quote of the spend`;
    this.#status = { ...status, error: new ChunkpayError("already_purchased", message) };
    return this.#status;
  }
}

/** What holds the wallet. */
export interface SpendSource extends Pick<CoreConnection, "resumeSpend" | "getPendingSpend"> {
  /** Follows each success. The spend leaves the wallet only if `isReported`. */
  finishSpend(isReported: boolean): Promise<unknown>;
}

export class Spender {
  readonly #connection: SpendSource;
  readonly #observer: SpendObserver;
  #pendingOrder: Order | null;
  /** The attempt on `pendingOrder` that is waiting for the ledger. */
  #attempt: Promise<Spent> | undefined;
  /** The latest call of `finishSpend`, which precedes the next attempt. It never rejects. */
  #finishing: Promise<unknown> = Promise.resolve();

  constructor(connection: SpendSource, observer: SpendObserver, pendingOrder: Order | null) {
    this.#connection = connection;
    this.#observer = observer;
    this.#pendingOrder = pendingOrder;
  }

  get isPending(): boolean {
    return this.#pendingOrder !== null;
  }

  /** Resolves once the wallet has recorded the report of the latest success. */
  async waitForFinish(): Promise<void> {
    await this.#finishing;
  }

  /** Throws if a spend is pending. */
  checkIdle(): void {
    if (this.#pendingOrder) {
      const { amount, purpose } = this.#pendingOrder;
      throw new ChunkpayError("spend_pending", `a spend of ${amount} on ${purpose} is pending; call resumeSpend`);
    }
  }

  /** Runs `send`, which starts the spend of `order`. */
  async spend(order: Order, send: () => Promise<Spent>): Promise<Spent> {
    this.checkIdle();
    return (this.#attempt = this.#runAttempt(order, send, true));
  }

  /** Tells a new title of the pending spend. */
  reportPending(): void {
    if (this.#pendingOrder) this.#observer.reportStatus({ ...this.#pendingOrder, state: "pending" });
  }

  /** Returns the result of the pending spend, or null if there is none. Concurrent callers share one attempt. */
  async resumeSpend(): Promise<Spent | null> {
    const send = () => this.#connection.resumeSpend();
    return this.#pendingOrder && (this.#attempt ??= this.#runAttempt(this.#pendingOrder, send, false));
  }

  /** With `isAwaited`, the page gets the result even if its title has closed. */
  async #runAttempt(order: Order, send: () => Promise<Spent>, isAwaited: boolean): Promise<Spent> {
    this.#pendingOrder = order;
    this.#observer.reportStatus({ ...order, state: "pending" });
    let spent: Spent;
    try {
      spent = await this.#finishing.then(send);
    } catch (cause) {
      const error = convertError(cause);
      // A closed connection has no methods, and the next one finds the spend in the wallet.
      if (error.code !== "closed") this.#pendingOrder = await this.#connection.getPendingSpend();
      this.#attempt = undefined;
      this.#observer.reportStatus(classifyFailure(order, error, this.isPending));
      throw error;
    }
    await this.#observer.applySpent(spent);
    const isReported = this.#observer.reportStatus({ ...order, state: "completed" }) || isAwaited;
    if (isReported) this.#pendingOrder = null;
    this.#attempt = undefined;
    // If this fails, a later page reports the same result again.
    this.#finishing = this.#connection.finishSpend(isReported).catch(() => undefined);
    return spent;
  }
}
