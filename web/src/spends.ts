// The spends of one wallet, of which at most one is pending.
import type { CoreConnection } from "./core.js";
import { convertError } from "./errors.js";
import { ChunkpayError, type Order, type Quote, type SpendStatus, type Spent } from "./types.js";

export interface SpendObserver {
  /** Runs before the state `completed` is reported. */
  applySpent(spent: Spent): Promise<void>;
  reportStatus(status: SpendStatus): void;
}

/** Returns the status of `order` after an attempt that failed with `error`. */
export function classifyFailure(order: Order, error: ChunkpayError, isPending: boolean): SpendStatus {
  if (isPending) return { ...order, state: "pending" };
  return { ...order, state: error.code === "unknown" ? "unknown" : "refused", error };
}

export class Spender {
  readonly #connection: CoreConnection;
  readonly #observer: SpendObserver;
  #pendingOrder: Order | null;
  /** The attempt on `pendingOrder` that is waiting for the ledger. */
  #attempt: Promise<Spent> | undefined;

  constructor(connection: CoreConnection, observer: SpendObserver, pendingOrder: Order | null) {
    this.#connection = connection;
    this.#observer = observer;
    this.#pendingOrder = pendingOrder;
  }

  get isPending(): boolean {
    return this.#pendingOrder !== null;
  }

  async spend(order: Order, quote: Quote | undefined): Promise<Spent> {
    if (this.#pendingOrder) {
      const { amount, purpose } = this.#pendingOrder;
      throw new ChunkpayError("spend_pending", `a spend of ${amount} on ${purpose} is pending; call resumeSpend`);
    }
    return (this.#attempt = this.#runAttempt(order, this.#connection.spend(order.purpose, order.amount, quote)));
  }

  /** Returns the result of the pending spend, or null if there is none. Concurrent callers share one attempt. */
  async resumeSpend(): Promise<Spent | null> {
    return (
      this.#pendingOrder && (this.#attempt ??= this.#runAttempt(this.#pendingOrder, this.#connection.resumeSpend()))
    );
  }

  async #runAttempt(order: Order, reply: Promise<Spent>): Promise<Spent> {
    this.#pendingOrder = order;
    this.#observer.reportStatus({ ...order, state: "pending" });
    let spent: Spent;
    try {
      spent = await reply;
    } catch (cause) {
      const error = convertError(cause);
      // A closed connection has no methods, and the next one finds the spend in the wallet.
      if (error.code !== "closed") this.#pendingOrder = await this.#connection.getPendingSpend();
      this.#attempt = undefined;
      this.#observer.reportStatus(classifyFailure(order, error, this.isPending));
      throw error;
    }
    await this.#observer.applySpent(spent);
    this.#pendingOrder = null;
    this.#attempt = undefined;
    this.#observer.reportStatus({ ...order, state: "completed" });
    return spent;
  }
}
