// The money of one title's viewer: its balance, its purchases and its entitlement.
import { Connection, type ConnectionUser, type StartedConnection } from "./connection.js";
import { type CoreOptions, type CoreSession, loadCore } from "./core.js";
import { convertError } from "./errors.js";
import type { Spender } from "./spends.js";
import { AccountStorage, applyStorageTimeout } from "./storage.js";
import { ChunkpayError } from "./types.js";
import type { Balance, Entitlement, Events, Options, Order, Quote, Spent } from "./types.js";

/** What an {@link Account} needs from the player that owns it. */
export interface AccountHost extends Pick<ConnectionUser, "getHandover" | "reportError"> {
  /** Aborts when the player closes. */
  readonly signal: AbortSignal;
  /** Starts the session if necessary. */
  getSession(): Promise<CoreSession>;
  /** Receives each entitlement that lasts longer than the previous one. */
  applyEntitlement(entitlement: Entitlement): void;
  emit<Type extends keyof Events>(type: Type, detail: Events[Type]): void;
}

export class Account {
  /** The micro-credits of the tokens that earlier pages left, and that the ledger has refused permanently. */
  earlierLoss = 0;

  readonly #host: AccountHost;
  readonly #options: Options;
  readonly #connectionUser: ConnectionUser;
  /** Resolves once the stored entitlement has been applied, or is known to be unavailable. */
  readonly #entitlementLoading: Promise<void>;
  #storage: AccountStorage | undefined;
  #connection: Connection | undefined;
  /** Set from `start` until the player closes. */
  #session: CoreSession | undefined;
  /** Tells the account's other tabs of a purchase. */
  #channel: BroadcastChannel | undefined;
  #isRefreshing = false;
  #balance: Balance | undefined;
  #entitlement: Entitlement | undefined;

  /** Starts to open the account's storage. It calls `host` only asynchronously. */
  constructor(host: AccountHost, options: Options) {
    this.#host = host;
    this.#options = options;
    this.#connectionUser = {
      getHandover: () => host.getHandover(),
      handleReturn: () => this.#refreshEntitlement(),
      handleRedemption: (lost) => {
        this.earlierLoss += lost;
        // No reply on this connection has the new balance.
        if (this.#session) this.getBalance().catch(() => undefined);
      },
      reportError: (error) => host.reportError(error),
      reportStatus: (status) => host.emit("spend", status),
      applySpent: async (spent) => {
        // The purchase has succeeded even if this session cannot use it.
        await this.#applyReply(spent).catch((error: unknown) => host.reportError(error));
        if (spent.entitlement) this.#channel?.postMessage(null);
      },
    };
    // The connection reports a failure of the same storage.
    this.#entitlementLoading = applyStorageTimeout(this.#loadEntitlement()).catch(() => undefined);
    host.signal.addEventListener("abort", () => (this.#session = undefined));
  }

  /** Opens a session on one of the page's connections, or on none without the option `swarm`. */
  async openSession(options: CoreOptions): Promise<CoreSession> {
    const { swarm, wasmUrl } = this.#options;
    if (!swarm) return (await loadCore(wasmUrl)).open(options);
    this.#connection ??= await Connection.acquire({ swarm, wasmUrl }, this.#connectionUser);
    await this.#entitlementLoading;
    return (await this.#connection.starting).core.open(options);
  }

  /** Completes, in the background, what earlier sessions left. Call it once the session is open. */
  start(session: CoreSession): void {
    this.#session = session;
    if (this.#entitlement && Date.now() < this.#entitlement.expiresAtMs) {
      this.#runInBackground(session.setEntitlement(this.#entitlement.token));
      this.#host.emit("entitlement", this.#entitlement);
    }
    const connection = this.#connection;
    if (!connection) return;
    this.#channel = new BroadcastChannel(`chunkpay purchases ${this.#options.swarm?.account ?? ""}`);
    this.#channel.onmessage = () => this.#refreshEntitlement();
    this.#refreshEntitlement();
    this.#runInBackground(
      connection.starting.then(({ spender, drainer }) => {
        drainer?.start();
        drainer?.reportPending();
        return this.#completeStoredSpend(spender);
      }),
    );
  }

  /** Leaves the connection to the next title. Call it after the session's `close`, without waiting for that. */
  close(): void {
    this.#channel?.close();
    this.#connection?.release();
    this.#channel = this.#connection = undefined;
    void this.#entitlementLoading.then(() => this.#storage?.close());
  }

  async getBalance(): Promise<Balance> {
    return this.recordBalance(await this.#callLedger(({ core }) => core.getBalance()));
  }

  redeem(): Promise<void> {
    return this.#callLedger(async ({ core, drainer }) => {
      await Promise.all([core.redeem(), drainer?.redeem()]);
    });
  }

  getQuote(): Promise<Quote> {
    return this.#callLedger(async ({ core }) => {
      const quote = await core.getQuote();
      await this.#applyReply(quote);
      return quote;
    });
  }

  async spend(purpose: Order["purpose"], amount: number, quote?: Quote): Promise<Spent> {
    if (!Number.isSafeInteger(amount) || amount <= 0) throw new TypeError(`amount ${amount} is not a positive integer`);
    if (
      quote &&
      ![quote.qualityPrice, quote.qualityExpiresAtMs, quote.billSpent, (quote as Partial<Quote>).billPeriod ?? 0].every(
        Number.isSafeInteger,
      )
    ) {
      throw new TypeError("quote is not a result of getQuote");
    }
    return this.#callLedger(async ({ core, spender, drainer }) => {
      (await drainer?.findSpender())?.checkIdle();
      return spender.spend({ purpose, amount }, () => core.spend(purpose, amount, quote));
    });
  }

  resumeSpend(): Promise<Spent | null> {
    return this.#callLedger(async ({ spender, drainer }) =>
      (spender.isPending ? spender : ((await drainer?.findSpender()) ?? spender)).resumeSpend(),
    );
  }

  setEntitlement(entitlement: Entitlement): Promise<void> {
    return this.#callSession(() => this.#applyEntitlement(entitlement));
  }

  /** Emits `balance` if it differs from the previous one. */
  recordBalance(balance: Balance): Balance {
    // Less cash may mean a purchase on another device.
    if (balance.cash < (this.#balance?.cash ?? 0) && !this.#options.swarm?.useCash) this.#refreshEntitlement();
    return this.#emitBalance(balance);
  }

  #emitBalance(balance: Balance): Balance {
    const names = Object.keys(balance) as (keyof Balance)[];
    if (names.some((name) => balance[name] !== this.#balance?.[name])) this.#host.emit("balance", balance);
    return (this.#balance = balance);
  }

  /** Repeats a spend that an earlier title left pending until its outcome is known, which the event `spend` reports. */
  async #completeStoredSpend(spender: Spender): Promise<void> {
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

  #callLedger<Result>(call: (connection: StartedConnection) => Promise<Result>): Promise<Result> {
    return this.#callSession(async () => {
      if (!this.#connection) throw new ChunkpayError("no_gateway", "the option swarm is not set");
      return call(await this.#connection.starting);
    });
  }

  async #callSession<Result>(call: () => Promise<Result>): Promise<Result> {
    try {
      await this.#host.getSession();
      return await call();
    } catch (error) {
      throw convertError(error);
    }
  }

  async #loadEntitlement(): Promise<void> {
    if (!this.#options.swarm) return;
    this.#storage = await AccountStorage.open(this.#options.swarm.account);
    const stored = await this.#storage.loadEntitlement();
    if (stored && !this.#entitlement) this.#host.applyEntitlement((this.#entitlement = stored));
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
