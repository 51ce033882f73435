// The owner of the wallets that no connection uses: those of closed tabs, of closed connections and of a Seeder's
// earlier titles. It passes on or redeems their tokens, completes their spends, and then deletes them.
import type { Core, CoreConnection, CoreSpendObserver, CoreSwarm, DrainResult, WalletState } from "./core.js";
import { convertError } from "./errors.js";
import { Spender, type SpendObserver, type SpendSource } from "./spends.js";
import { type AccountStorage, applyStorageTimeout, type StoredWallet } from "./storage.js";
import { ChunkpayError } from "./types.js";

/** The mean time between two passes. A tab may close at any time, and no event tells the others. */
const PASS_INTERVAL_MS = 60_000;

export interface DrainerHost {
  getSwarm(): CoreSwarm;
  /** While it is false, only a login starts a pass, and no wallet with a spend is taken. */
  isActive(): boolean;
  /** Returns the ID of the account of the host's login, once it has logged in. */
  getLoginAccount?(): string | undefined;
  /** Without it, spends are left to a page that can report them. */
  spendObserver?: SpendObserver;
  /** Without it, a wallet's tokens are redeemed on a further connection. */
  adoptWallet?: CoreConnection["adoptWallet"];
  reportError(error: ChunkpayError): void;
}

/** A wallet with tokens or a spend, which stays locked until it is settled or the host is inactive. */
interface Entry {
  wallet: StoredWallet;
  state: WalletState;
  spender?: Spender;
}

export class WalletDrainer {
  readonly #entries = new Set<Entry>();
  /** The names of the wallets that this page cannot settle. */
  readonly #skippedNames = new Set<string>();
  /** The names of the wallets with a spend that the previous pass has left free. */
  readonly #deferredNames = new Set<string>();
  readonly #lifetime = new AbortController();
  /** Aborts the attempts on wallets with a spend, when the host becomes inactive. */
  #activity = new AbortController();
  /** The latest search for free wallets. It never rejects. */
  #scanning: Promise<void> = Promise.resolve();
  /** The latest attempt on a wallet. They run in turn, so that a page has one further connection at most. */
  #attempting: Promise<unknown> = Promise.resolve();
  #isPassing = false;
  #isPassDue = false;
  #timer: number | undefined;

  constructor(
    private readonly module: Core,
    private readonly storage: AccountStorage,
    private readonly host: DrainerHost,
  ) {}

  /** Starts a pass over the free wallets, after the current one. */
  start(): void {
    if (this.host.isActive()) this.handleLogin();
  }

  /** Starts a pass even if the host is inactive. The gateway is reachable, so that pass locks each wallet only briefly. */
  handleLogin(): void {
    if (this.#lifetime.signal.aborted) return;
    this.#isPassDue = true;
    if (!this.#isPassing) void this.#runPasses();
  }

  /** Leaves the wallets to other tabs, unless the host is active again by the end of the current attempt. */
  suspend(): void {
    this.#activity.abort();
    this.#activity = new AbortController();
    this.#attempting = Promise.all([this.#scanning, this.#attempting]).then(() => {
      if (!this.host.isActive()) this.#unlockEntries();
    });
  }

  /** Resolves once the tokens of every wallet that this page can settle are adopted or redeemed. */
  async collectTokens(): Promise<void> {
    await this.#scanWallets();
    for (const entry of [...this.#entries]) {
      await this.#redeemTokens(entry);
      if (this.#entries.has(entry) && entry.state.hasTokens)
        throw new ChunkpayError("timeout", "the tokens that an earlier page left are not yet redeemed");
    }
  }

  /** Returns the Spender of a wallet whose spend is pending. */
  async findSpender(): Promise<Spender | undefined> {
    await this.#scanWallets();
    return [...this.#entries].find(({ spender }) => spender?.isPending)?.spender;
  }

  reportPending(): void {
    this.#entries.forEach(({ spender }) => spender?.reportPending());
  }

  /** Ends the current attempt, and unlocks the wallets. It never rejects. */
  async close(): Promise<void> {
    this.#lifetime.abort();
    this.#activity.abort();
    clearTimeout(this.#timer);
    await Promise.all([this.#scanning, this.#attempting]);
    this.#unlockEntries();
  }

  #unlockEntries(): void {
    this.#entries.forEach(({ wallet }) => wallet.unlock());
    this.#entries.clear();
  }

  async #runPasses(): Promise<void> {
    this.#isPassing = true;
    clearTimeout(this.#timer);
    while (this.#isPassDue && !this.#lifetime.signal.aborted) {
      this.#isPassDue = false;
      await this.#scanWallets();
      for (const entry of [...this.#entries]) {
        await this.#redeemTokens(entry).catch(() => undefined);
        if (entry.spender?.isPending && this.host.isActive()) {
          // The event `spend` reports the outcome. Only a timeout has waited, so that any other repeat would spin.
          const failure = await entry.spender.resumeSpend().then(() => undefined, convertError);
          this.#isPassDue ||= failure?.code === "timeout";
        }
      }
    }
    this.#isPassing = false;
    if (!this.host.isActive()) this.suspend();
    if (!this.#lifetime.signal.aborted)
      this.#timer = setTimeout(() => this.start(), PASS_INTERVAL_MS * (0.5 + Math.random()));
  }

  #scanWallets(): Promise<void> {
    const scan = async () => {
      for await (const wallet of this.storage.lockFreeWallets()) {
        const isAdded = await this.#addWallet(wallet).catch((error: unknown) => {
          this.#skippedNames.add(wallet.name);
          this.host.reportError(new ChunkpayError("wallet_unavailable", convertError(error).message));
        });
        if (!isAdded) wallet.unlock();
      }
    };
    // The connection's own wallet reports a failure of the storage.
    return (this.#scanning = this.#scanning.then(() => applyStorageTimeout(scan())).catch(() => undefined));
  }

  /** Returns whether `wallet` is now an entry. */
  async #addWallet(wallet: StoredWallet): Promise<boolean> {
    if (this.#skippedNames.has(wallet.name)) return false;
    const entry: Entry = { wallet, state: await this.module.inspectWallet(this.host.getSwarm(), wallet) };
    if (this.#lifetime.signal.aborted || (entry.state.order && !this.host.isActive())) return false;
    const { spendObserver } = this.host;
    // While this holds a wallet, no title can report its spend. So a title gets one pass to take it first.
    if (entry.state.order && !spendObserver && !this.#deferredNames.delete(wallet.name)) {
      this.#deferredNames.add(wallet.name);
      return false;
    }
    // The spend of an unassigned wallet waits for a login of its own account.
    const isOwn = !wallet.isUnassigned || entry.state.account === this.host.getLoginAccount?.();
    if (entry.state.order && spendObserver && isOwn) {
      entry.spender = new Spender(this.#createSpendSource(entry), spendObserver, entry.state.order);
      entry.spender.reportPending();
      this.start();
    }
    this.#entries.add(entry);
    if (!entry.state.hasTokens) await this.#releaseIfSettled(entry);
    return true;
  }

  #createSpendSource(entry: Entry): SpendSource {
    let attempt: Promise<DrainResult | undefined>;
    let resolveReport: (isReported: boolean) => void;
    return {
      getPendingSpend: () => Promise.resolve(this.#entries.has(entry) ? entry.state.order : null),
      resumeSpend: () =>
        new Promise((resolve, reject) => {
          attempt = this.#runAttempt(entry, {
            handleSpent(spent) {
              resolve(spent);
              return new Promise((resolve) => (resolveReport = resolve));
            },
          });
          const closedError = new ChunkpayError("closed", "the connection is closed");
          attempt.then((result) => reject(convertError(result?.error ?? closedError)), reject);
        }),
      finishSpend(isReported) {
        resolveReport(isReported);
        return attempt;
      },
    };
  }

  async #redeemTokens(entry: Entry): Promise<void> {
    if (entry.state.hasTokens) await this.#runAttempt(entry);
  }

  /** Returns undefined if the attempt was no longer necessary at its turn. With `spendObserver`, it resumes the spend. */
  #runAttempt(entry: Entry, spendObserver?: CoreSpendObserver): Promise<DrainResult | undefined> {
    const { signal } = entry.state.order && !this.#lifetime.signal.aborted ? this.#activity : this.#lifetime;
    const attempt = this.#attempting.then(async () => {
      const { wallet, state } = entry;
      if (signal.aborted || !this.#entries.has(entry) || (!spendObserver && !state.hasTokens)) return undefined;
      const { adoptWallet } = this.host;
      const result = await (adoptWallet && !spendObserver
        ? adoptWallet(wallet, signal)
        : this.module.drainWallet(this.host.getSwarm(), wallet, spendObserver, signal));
      entry.state = await this.module.inspectWallet(this.host.getSwarm(), wallet);
      await (result.isOfOtherAccount ? this.#releaseForeignWallet(entry) : this.#releaseIfSettled(entry));
      return result;
    });
    this.#attempting = attempt.catch(() => undefined);
    return attempt;
  }

  async #releaseIfSettled(entry: Entry): Promise<void> {
    const { wallet, state, spender } = entry;
    const isLeftToTitle = state.order && !this.host.spendObserver;
    if (!isLeftToTitle && (state.hasTokens || (state.order && spender))) return;
    this.#entries.delete(entry);
    // A wallet that stays is found again, and all that it holds is safe to repeat.
    if (!state.hasTokens && !state.order) await wallet.delete().catch(() => undefined);
    wallet.unlock();
  }

  /** Either the wallet or the present login is of another account than the page names. */
  async #releaseForeignWallet(entry: Entry): Promise<void> {
    const { wallet } = entry;
    this.#entries.delete(entry);
    this.#skippedNames.add(wallet.name);
    if (!wallet.isUnassigned) await wallet.unassign().catch(() => undefined);
    wallet.unlock();
  }
}
