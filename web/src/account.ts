// The money of one viewer: its wallet, its balance, its purchases and its entitlement.
import { type CoreSession, type CoreSwarm, type CoreWallet, loadCore } from "./core.js";
import { convertError } from "./errors.js";
import { AccountStorage, createMemoryWallet, type Wallet } from "./storage.js";
import type { Balance, Entitlement, Events, Options, Spent } from "./types.js";

/** The longest that playback waits for IndexedDB. */
const STORAGE_TIMEOUT_MS = 2000;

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
    if (this.#swarm) {
      this.#runInBackground(this.resumeSpend());
      this.#runInBackground(this.#drainFreeWallets(this.#swarm));
    }
  }

  /** Unlocks the wallet. Call it once the session is closed. */
  async close(): Promise<void> {
    (await this.#walletLoading)?.unlock();
    this.#storage?.close();
  }

  async getBalance(): Promise<Balance> {
    return this.recordBalance(await this.#callSession((session) => session.getBalance()));
  }

  redeem(): Promise<void> {
    return this.#callSession((session) => session.redeem());
  }

  async spend(purpose: "quality" | "bill", amount: number): Promise<Spent> {
    if (!Number.isSafeInteger(amount) || amount <= 0) throw new TypeError(`amount ${amount} is not a positive integer`);
    const spent = await this.#callSession((session) => session.spend(purpose, amount));
    await this.#recordSpent(spent);
    return spent;
  }

  async resumeSpend(): Promise<Spent | null> {
    const spent = await this.#callSession((session) => session.resumeSpend());
    await this.#recordSpent(spent);
    return spent;
  }

  setEntitlement(entitlement: Entitlement): Promise<void> {
    return this.#callSession(() => this.#applyEntitlement(entitlement));
  }

  /** Emits `balance` if it differs from the previous one. */
  recordBalance(balance: Balance): Balance {
    const names = Object.keys(balance) as (keyof Balance)[];
    if (names.some((name) => balance[name] !== this.#balance?.[name])) this.#host.emit("balance", balance);
    return (this.#balance = balance);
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
        const { spent, isEmpty } = await core.drainWallet(swarm, wallet);
        await this.#recordSpent(spent);
        if (isEmpty) await wallet.delete();
      } finally {
        wallet.unlock();
      }
    }
  }

  async #recordSpent(spent: Spent | null): Promise<void> {
    if (spent) this.recordBalance(spent.balance);
    if (spent?.entitlement) await this.#applyEntitlement(spent.entitlement);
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
