// The money of one title's viewer: its balance, its purchases and its entitlement.
import { Connection, type ConnectionUser, type StartedConnection } from "./connection.js";
import { type CoreOptions, type CoreSession, type CoreSwarm, loadCore } from "./core.js";
import type { EntitlementHolder } from "./entitlement.js";
import { convertError } from "./errors.js";
import { RefusalCorrector, type Spender } from "./spends.js";
import { AccountStorage, applyStorageTimeout } from "./storage.js";
import { ChunkpayError } from "./types.js";
import type { Balance, Entitlement, Events, Options, Order, Quote, Spent } from "./types.js";

/** The shortest time between two reads of the entitlement that refusals cause. */
const REFUSAL_INTERVAL_MS = 10_000;

/** What an {@link Account} needs from the player that owns it. */
export interface AccountHost extends Pick<ConnectionUser, "getHandover" | "reportError"> {
  /** Aborts when the player closes. */
  readonly signal: AbortSignal;
  /** Starts the session if necessary. */
  getSession(): Promise<CoreSession>;
  readonly entitlement: EntitlementHolder;
  /** The entitlement, or the clock by which it ends, has changed. */
  handleEntitlementChange(): void;
  emit<Type extends keyof Events>(type: Type, detail: Events[Type]): void;
}

export class Account {
  readonly #host: AccountHost;
  readonly #options: Options;
  readonly #connectionUser: ConnectionUser;
  readonly #corrector = new RefusalCorrector();
  /** Resolves once the stored entitlement has been applied, or is known to be unavailable. */
  readonly entitlementLoading: Promise<void>;
  #storage: AccountStorage | undefined;
  #connection: Connection | undefined;
  /** Set from `start` until the player closes. */
  #session: CoreSession | undefined;
  /** Tells the account's other tabs of a purchase. */
  #channel: BroadcastChannel | undefined;
  #isRefreshing = false;
  #refusedAtMs = -Infinity;
  #balance: Balance | undefined;
  /** Whether the connection's last balance may be from before a spend, which another wallet's client may have made. */
  #isLastBalanceStale = false;
  #isReadingBalance = false;
  #entitlement: Entitlement | undefined;

  /** Starts to open the account's storage. It calls `host` only asynchronously. */
  constructor(host: AccountHost, options: Options) {
    this.#host = host;
    this.#options = options;
    this.#connectionUser = {
      signal: host.signal,
      getHandover: () => host.getHandover(),
      handleReturn: () => this.refreshEntitlement(),
      handleClockOffset: (offsetMs) => this.#updateEntitlement((holder) => holder.setClockOffset(offsetMs)),
      reportError: (error) => host.reportError(error),
      reportStatus: (status) => {
        host.emit("spend", this.#corrector.recordStatus(status));
        return !host.signal.aborted;
      },
      applySpent: async (spent) => {
        this.#isLastBalanceStale = true;
        // The purchase has succeeded even if this session cannot use it.
        await this.#applyReply(spent).catch((error: unknown) => host.reportError(error));
        if (spent.entitlement) this.#channel?.postMessage(null);
      },
    };
    // The connection reports a failure of the same storage.
    this.entitlementLoading = applyStorageTimeout(this.#loadEntitlement()).catch(() => host.entitlement.writeCookie());
    host.signal.addEventListener("abort", () => (this.#session = undefined));
  }

  /** Opens a session on one of the page's connections, or on none without the option `swarm`. */
  async openSession(options: CoreOptions): Promise<CoreSession> {
    const { swarm, wasmUrl } = this.#options;
    if (!swarm) return (await loadCore(wasmUrl)).open(options);
    this.#connection ??= await Connection.acquire({ swarm, wasmUrl }, this.#connectionUser);
    await this.entitlementLoading;
    return (await this.#connection.starting).core.open(options);
  }

  /** Completes, in the background, what earlier sessions left. Call it once the session is open. */
  start(session: CoreSession): void {
    this.#session = session;
    // The peer checks the expiry by the gateways' clock.
    if (this.#entitlement) this.#runInBackground(session.setEntitlement(this.#entitlement.token));
    const { current } = this.#host.entitlement;
    if (current) this.#host.emit("entitlement", current);
    const connection = this.#connection;
    if (!connection) return;
    connection.handleSessionStart();
    this.#channel ??= new BroadcastChannel(`chunkpay purchases ${this.#options.swarm?.account ?? ""}`);
    this.#channel.onmessage = () => this.refreshEntitlement();
    this.refreshEntitlement();
    this.#runInBackground(
      connection.starting.then(({ spender, drainer }) => {
        drainer?.start();
        drainer?.reportPending();
        return this.#completeStoredSpend(spender);
      }),
    );
  }

  /** Undoes `start`, before the session is replaced. */
  stop(): void {
    this.#session = undefined;
  }

  /** Reads the entitlement again, after the CDN or a gateway has refused a request. It needs no running session. */
  handleRefusal(): void {
    if (performance.now() - this.#refusedAtMs < REFUSAL_INTERVAL_MS) return;
    this.#refusedAtMs = performance.now();
    this.getQuote().catch(() => undefined);
  }

  /** Leaves the connection to the next title. Call it after the session's `close`, without waiting for that. */
  close(): void {
    this.#channel?.close();
    this.#connection?.release();
    this.#channel = this.#connection = undefined;
    void this.entitlementLoading.then(() => this.#storage?.close());
  }

  /** Whether the connection's own wallet has a spend, which only its next title can report. */
  async hasPendingSpend(): Promise<boolean> {
    return (await this.#connection?.starting)?.spender.isPending ?? false;
  }

  async getBalance(): Promise<Balance> {
    return this.#recordBalance(await this.#callLedger(({ core }) => core.getBalance()));
  }

  redeem(): Promise<void> {
    return this.#callLedger(async ({ core, drainer }) => {
      const collecting = drainer?.collectTokens();
      await Promise.all([core.redeem(), collecting?.then(() => core.redeem())]);
    });
  }

  getQuote(): Promise<Quote> {
    return this.#callLedger(async ({ core }) => {
      const quote = await core.getQuote();
      const correction = this.#corrector.recordQuote(quote);
      if (correction) this.#host.emit("spend", correction);
      await this.#applyReply(quote, quote.qualityExpiresAtMs);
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
      const order: Order = { purpose, amount };
      if (quote) order.quote = { qualityExpiresAtMs: quote.qualityExpiresAtMs, billSpent: quote.billSpent };
      return spender.spend(order, () => core.spend(purpose, amount, quote));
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

  /** Takes the last balance that the connection has received, or has it read a new one. */
  recordLastBalance(balance: Balance): void {
    if (this.#isReadingBalance) return;
    if (!this.#isLastBalanceStale) return void this.#recordBalance(balance);
    [this.#isReadingBalance, this.#isLastBalanceStale] = [true, false];
    // The result is the connection's last balance at the next call.
    void this.#callLedger(({ core }) => core.getBalance())
      .catch(() => (this.#isLastBalanceStale = true))
      .then(() => (this.#isReadingBalance = false));
  }

  /** Emits `balance` if it differs from the previous one. */
  #recordBalance(balance: Balance): Balance {
    // Less cash may mean a purchase on another device.
    if (balance.cash < (this.#balance?.cash ?? 0) && !this.#options.swarm?.useCash) this.refreshEntitlement();
    return this.#emitBalance(balance);
  }

  /**
   * Drops the stored entitlement if only a slow clock of the device keeps it. If the gateway's time is wrong instead, the
   * ledger's next quote restores it. It never rejects.
   */
  async checkStoredEntitlement(swarm: CoreSwarm | undefined): Promise<void> {
    await this.entitlementLoading;
    const stored = this.#host.entitlement.current;
    if (!stored || !swarm) return;
    const timeMs = await swarm.fetchServerTime().catch(() => NaN);
    if (!(timeMs >= stored.expiresAtMs) || this.#entitlement !== stored) return;
    this.#updateEntitlement((holder) => holder.setEntitlement((this.#entitlement = undefined)));
    this.refreshEntitlement();
  }

  /** Without a ticket, only the header Date of a gateway shows that the device's clock is slow. */
  checkClock(swarm: CoreSwarm): void {
    if (!this.#session?.hasPremium || !this.#host.entitlement.takeDueMeasurement()) return;
    swarm.fetchServerTime().then(
      (timeMs) => this.#updateEntitlement((holder) => holder.recordServerTime(timeMs)),
      () => undefined, // A later call repeats it.
    );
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
  refreshEntitlement(): void {
    if (this.#isRefreshing || !this.#session?.hasPremium) return;
    this.#isRefreshing = true;
    this.getQuote().then(
      () => (this.#isRefreshing = false),
      (error: unknown) => {
        this.#isRefreshing = false;
        if (convertError(error).code === "timeout") this.refreshEntitlement();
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
    // Without one, this deletes the cookie of an earlier account.
    if (!this.#entitlement) this.#host.entitlement.setEntitlement((this.#entitlement = stored));
    this.#host.handleEntitlementChange();
  }

  /** Runs `update`, and emits the entitlement if that has made it available. */
  #updateEntitlement(update: (holder: EntitlementHolder) => void): void {
    const holder = this.#host.entitlement;
    const previous = holder.current;
    update(holder);
    this.#host.handleEntitlementChange();
    const { current } = holder;
    if (current && current !== previous) this.#host.emit("entitlement", current);
  }

  /** Only a quote has `expiresAtMs`. The result of a resumed spend may be old, so it says nothing of the time. */
  async #applyReply({ balance, entitlement }: Spent, expiresAtMs = 0): Promise<void> {
    this.#emitBalance(balance);
    this.#updateEntitlement((holder) => holder.recordReply(expiresAtMs, entitlement !== undefined));
    if (entitlement) await this.#applyEntitlement(entitlement, expiresAtMs > 0);
  }

  /** A quote's entitlement also replaces one of equal length, whose key the operator may have retired. */
  async #applyEntitlement(entitlement: Entitlement, isQuoted = false): Promise<void> {
    const gainMs = entitlement.expiresAtMs - (this.#entitlement?.expiresAtMs ?? 0);
    if (gainMs < 0 || (gainMs === 0 && (!isQuoted || entitlement.token === this.#entitlement?.token))) return;
    await this.#session?.setEntitlement(entitlement.token);
    this.#updateEntitlement((holder) => holder.setEntitlement((this.#entitlement = entitlement)));
    // The device's clock may be fast, which a quote shows.
    if (!isQuoted && !this.#host.entitlement.current) await this.getQuote().catch(() => undefined);
    // The purchase has succeeded even if it cannot be stored.
    await this.#storage?.saveEntitlement(entitlement).catch((error: unknown) => {
      this.#host.reportError(convertError(error, "wallet_unavailable"));
    });
  }

  #runInBackground(work: Promise<unknown>): void {
    work.catch((error: unknown) => this.#host.reportError(error));
  }
}
