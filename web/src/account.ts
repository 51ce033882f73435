// The money of one viewer: its wallet, its balance, its purchases and its entitlement.
import { type CoreSession, type CoreSwarm, type CoreWallet, loadCore } from "./core.js";
import { convertError } from "./errors.js";
import { followPageLifecycle } from "./lifecycle.js";
import type { Order, Quote } from "./money.js";
import { classifyFailure, Spender, type SpendObserver } from "./spends.js";
import { AccountStorage, createMemoryWallet, type Wallet } from "./storage.js";
import type { Balance, Entitlement, Events, Options, Spent } from "./types.js";

/** The longest that the session waits for IndexedDB, which takes seconds on a busy device. Playback does not wait. */
const STORAGE_TIMEOUT_MS = 10_000;

/** What an {@link Account} needs from the player that owns it. */
export interface AccountHost {
  /** Aborts when the player closes. */
  readonly signal: AbortSignal;
  /** Starts the session if necessary. */
  getSession(): Promise<CoreSession>;
  /** Receives each entitlement that lasts longer than the previous one. */
  applyEntitlement(entitlement: Entitlement): void;
  emit<Type extends keyof Events>(type: Type, detail: Events[Type]): void;
  reportError(error: unknown): void;
}

export class Account {
  readonly #host: AccountHost;
  readonly #options: Options;
  readonly #swarm: CoreSwarm | undefined;
  readonly #walletLoading: Promise<Wallet | undefined>;
  #storage: AccountStorage | undefined;
  /** Set from `start` until the player closes. */
  #session: CoreSession | undefined;
  #spenderLoading: Promise<Spender> | undefined;
  /** Tells the account's other tabs of a purchase. */
  #channel: BroadcastChannel | undefined;
  #stopFollowingPage: (() => void) | undefined;
  #isRefreshing = false;
  #balance: Balance | undefined;
  #entitlement: Entitlement | undefined;

  /** Starts to open the account's storage. It calls `host` only asynchronously. */
  constructor(host: AccountHost, options: Options, swarm: CoreSwarm | undefined) {
    this.#host = host;
    this.#options = options;
    this.#swarm = swarm;
    this.#walletLoading = this.#loadWallet();
    host.signal.addEventListener("abort", () => (this.#session = undefined));
  }

  /** Returns the wallet with which to open the session, or undefined without the option `swarm`. */
  getWallet(): Promise<CoreWallet | undefined> {
    return this.#walletLoading;
  }

  /** Completes, in the background, what earlier sessions left. Call it once the session is open. */
  start(session: CoreSession): void {
    this.#session = session;
    if (this.#entitlement && Date.now() < this.#entitlement.expiresAtMs) {
      this.#runInBackground(session.setEntitlement(this.#entitlement.token));
      this.#host.emit("entitlement", this.#entitlement);
    }
    if (!this.#swarm) return;
    this.#stopFollowingPage = followPageLifecycle(session, () => this.#refreshEntitlement());
    this.#channel = new BroadcastChannel(`chunkpay purchases ${this.#options.swarm?.account ?? ""}`);
    this.#channel.onmessage = () => this.#refreshEntitlement();
    this.#refreshEntitlement();
    this.#runInBackground(this.#completeStoredSpend(session));
    this.#runInBackground(this.#drainFreeWallets(this.#swarm));
  }

  /** Unlocks the wallet. Call it once the session is closed. */
  async close(): Promise<void> {
    this.#stopFollowingPage?.();
    this.#channel?.close();
    this.#channel = undefined;
    (await this.#walletLoading)?.unlock();
    this.#storage?.close();
  }

  async getBalance(): Promise<Balance> {
    return this.recordBalance(await this.#callSession((session) => session.getBalance()));
  }

  redeem(): Promise<void> {
    return this.#callSession((session) => session.redeem());
  }

  getQuote(): Promise<Quote> {
    return this.#callSession(async (session) => {
      const quote = await session.getQuote();
      await this.#applyReply(quote);
      return quote;
    });
  }

  async spend(purpose: Order["purpose"], amount: number, quote?: Quote): Promise<Spent> {
    if (!Number.isSafeInteger(amount) || amount <= 0) throw new TypeError(`amount ${amount} is not a positive integer`);
    if (quote && ![quote.qualityPrice, quote.qualityExpiresAtMs, quote.billSpent, quote.billPeriod ?? 0].every(Number.isSafeInteger)) {
      throw new TypeError("quote is not a result of getQuote");
    }
    return this.#callSession(async (session) => (await this.#getSpender(session)).spend({ purpose, amount }, quote));
  }

  resumeSpend(): Promise<Spent | null> {
    return this.#callSession(async (session) => (await this.#getSpender(session)).resumeSpend());
  }

  setEntitlement(entitlement: Entitlement): Promise<void> {
    return this.#callSession(() => this.#applyEntitlement(entitlement));
  }

  /** Emits `balance` if it differs from the previous one. */
  recordBalance(balance: Balance): Balance {
    // Less cash may mean a purchase on another device.
    if (balance.cash < (this.#balance?.cash ?? 0) && !this.#swarm?.useCash) this.#refreshEntitlement();
    return this.#emitBalance(balance);
  }

  #emitBalance(balance: Balance): Balance {
    const names = Object.keys(balance) as (keyof Balance)[];
    if (names.some((name) => balance[name] !== this.#balance?.[name])) this.#host.emit("balance", balance);
    return (this.#balance = balance);
  }

  get #spendObserver(): SpendObserver {
    return {
      applySpent: async (spent) => {
        // The purchase has succeeded even if this session cannot use it.
        await this.#applyReply(spent).catch((error: unknown) => this.#host.reportError(error));
        if (spent.entitlement) this.#channel?.postMessage(null);
      },
      reportStatus: (status) => this.#host.emit("spend", status),
    };
  }

  #getSpender(session: CoreSession): Promise<Spender> {
    return (this.#spenderLoading ??= session
      .getPendingSpend()
      .then((order) => new Spender(session, this.#spendObserver, order)));
  }

  /** Repeats a spend that an earlier page left pending until its outcome is known, which the event `spend` reports. */
  async #completeStoredSpend(session: CoreSession): Promise<void> {
    const spender = await this.#getSpender(session);
    while (spender.isPending && !this.#host.signal.aborted) {
      const failure = await spender.resumeSpend().then(() => undefined, convertError);
      // Only a timeout has waited, so that a repeat after anything else would spin.
      if (failure?.code !== "timeout") return;
    }
  }

  /** Reads the entitlement from the ledger, if the title has a use for it. It outlasts an outage. */
  #refreshEntitlement(): void {
    if (this.#isRefreshing || !this.#session?.hasPremium) return;
    this.#isRefreshing = true;
    this.getQuote().then(
      () => (this.#isRefreshing = false),
      (error: unknown) => {
        this.#isRefreshing = false;
        if (convertError(error).code === "timeout") this.#refreshEntitlement();
      },
    );
  }

  async #callSession<Result>(call: (session: CoreSession) => Promise<Result>): Promise<Result> {
    try {
      return await call(await this.#host.getSession());
    } catch (error) {
      throw convertError(error);
    }
  }

  /** Opens the account's storage. It falls back to a wallet in memory, because playback never waits for money. */
  async #loadWallet(): Promise<Wallet | undefined> {
    if (!this.#options.swarm) return undefined;
    const loading = AccountStorage.open(this.#options.swarm.account).then(async (storage) => {
      this.#storage = storage;
      const stored = await storage.loadEntitlement();
      if (stored && !this.#entitlement) this.#host.applyEntitlement((this.#entitlement = stored));
      return storage.acquireWallet();
    });
    const timeout = new Promise<never>((_, reject) => {
      setTimeout(() => reject(new Error(`IndexedDB did not answer in ${STORAGE_TIMEOUT_MS} ms`)), STORAGE_TIMEOUT_MS);
    });
    try {
      return await Promise.race([loading, timeout]);
    } catch (error) {
      this.#host.reportError(convertError(error, "wallet_unavailable"));
      loading.then(
        (wallet) => wallet.unlock(),
        () => undefined,
      );
      return createMemoryWallet();
    }
  }

  /** Redeems what closed tabs left in wallets other than the one that this session adopted. */
  async #drainFreeWallets(swarm: CoreSwarm): Promise<void> {
    const core = await loadCore(this.#options.wasmUrl);
    for await (const wallet of this.#storage?.lockFreeWallets() ?? []) {
      try {
        const { order, spent, error, isSpendPending, isEmpty } = await core.drainWallet(swarm, wallet);
        if (spent) await this.#spendObserver.applySpent(spent);
        // A spend that is still pending is left to a later session, and does not block this wallet.
        if (order && !isSpendPending) {
          const status = error ? classifyFailure(order, convertError(error), false) : undefined;
          this.#host.emit("spend", status ?? { ...order, state: "completed" });
        }
        if (isEmpty) await wallet.delete();
      } finally {
        wallet.unlock();
      }
    }
  }

  async #applyReply({ balance, entitlement }: Spent): Promise<void> {
    this.#emitBalance(balance);
    if (entitlement) await this.#applyEntitlement(entitlement);
  }

  async #applyEntitlement(entitlement: Entitlement): Promise<void> {
    if (entitlement.expiresAtMs <= (this.#entitlement?.expiresAtMs ?? 0)) return;
    await this.#session?.setEntitlement(entitlement.token);
    this.#host.applyEntitlement((this.#entitlement = entitlement));
    this.#host.emit("entitlement", entitlement);
    // The purchase has succeeded even if it cannot be stored.
    await this.#storage?.saveEntitlement(entitlement).catch((error: unknown) => {
      this.#host.reportError(convertError(error, "wallet_unavailable"));
    });
  }

  #runInBackground(work: Promise<unknown>): void {
    work.catch((error: unknown) => this.#host.reportError(error));
  }
}
