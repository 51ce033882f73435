// The types of purchases, and the part of the WebAssembly module's interface that moves money.
import type { CoreError } from "./core.js";
import type { Balance, ChunkpayError, Entitlement, Spent } from "./types.js";

/** What a spend buys, for `amount` micro-credits of cash. */
export interface Order {
  purpose: "quality" | "bill";
  amount: number;
}

/** What the account has bought, on any device, and what it can buy now. Amounts are in micro-credits. */
export interface Quote {
  /** The price of one hour of premium quality. */
  qualityPrice: number;
  /** The end of the last entitlement, which may be in the past, or 0. */
  qualityExpiresAtMs: number;
  /** Set until that time. */
  entitlement?: Entitlement;
  /** The most that the account may spend on its bill in this period. */
  billAmount: number;
  /** The part of `billAmount` that it has spent. */
  billSpent: number;
  /** The number of that period. The quote pays nothing towards the bill of another. */
  billPeriod: number;
  balance: Balance;
}

/**
 * The progress of a spend. It is `pending` until its outcome is known, and then `completed`, or `refused` with no
 * charge. It is `unknown` if the ledger no longer holds the result; a quote then shows whether it took effect.
 */
export interface SpendStatus extends Order {
  state: "pending" | "completed" | "refused" | "unknown";
  /** The cause of `refused` and `unknown`. */
  error?: ChunkpayError;
}

export interface CoreMoney {
  /** Whether the title has a premium track. */
  readonly hasPremium: boolean;
  getBalance(): Promise<Balance>;
  getQuote(): Promise<Quote>;
  spend(purpose: string, amount: number, quote: Quote | undefined): Promise<Spent>;
  getPendingSpend(): Promise<Order | null>;
  resumeSpend(): Promise<Spent>;
  redeem(): Promise<void>;
  /** Ends every pair, and has written the final redemptions by the time that it returns its promise. */
  suspend(): Promise<void>;
  resume(): Promise<void>;
}

export interface DrainResult {
  /** The spend that was pending in the wallet. With it, either `spent` or `error` is set. */
  order?: Order;
  spent?: Spent;
  error?: CoreError;
  isSpendPending: boolean;
  isEmpty: boolean;
}
