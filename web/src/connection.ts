// The gateway connections of a page, each with its wallet. One serves the titles of an account in turn, and a page has
// more only while it plays several titles at once (journal/decisions/app-connection.md).
import { type Core, type CoreConnection, type CoreSwarm, loadCore } from "./core.js";
import { WalletDrainer } from "./drainer.js";
import { watchClockStep } from "./entitlement.js";
import { convertError } from "./errors.js";
import { followPageLifecycle } from "./lifecycle.js";
import { LoginSealer } from "./login-seal.js";
import { convertSwarmOptions, decodeGatewayKey, resolveGatewayUrls } from "./settings.js";
import { Spender, type SpendObserver, type SpendSource } from "./spends.js";
import { AccountStorage, applyStorageTimeout, createMemoryWallet, type Wallet } from "./storage.js";
import { ChunkpayError, type ConnectOptions, type SwarmOptions } from "./types.js";

/** How long a connection waits for the next title. */
const IDLE_TIMEOUT_MS = 300_000;
/** The longest that the first dial waits for the session of its title. */
const SESSION_TIMEOUT_MS = 1000;

/** The title that uses a connection. */
export interface ConnectionUser extends SpendObserver {
  /** Aborts when the title closes. It keeps the connection for as long as a `Seeder` serves it. */
  readonly signal: AbortSignal;
  /** While the title is closing, returns a promise that resolves once it has released the connection or kept it. */
  getHandover(): Promise<unknown> | undefined;
  /** The page has become visible again. */
  handleReturn(): void;
  /** `offsetMs` is the gateways' time minus the device's. */
  handleClockOffset(offsetMs: number): void;
  reportError(error: unknown): void;
}

export interface StartedConnection {
  core: CoreConnection;
  spender: Spender;
  /** Undefined without storage. */
  drainer: WalletDrainer | undefined;
}

const connections = new Set<Connection>();

/** Connections with equal keys are interchangeable. */
export function formatKey(options: SwarmOptions): string {
  return JSON.stringify([options.account, resolveGatewayUrls(options), options.useCash === true]);
}

export class Connection {
  readonly starting: Promise<StartedConnection>;
  readonly #key: string;
  /** The errors, by code, that wait for the next user. */
  readonly #unreportedErrors = new Map<string, ChunkpayError>();
  /** The options of the latest user. */
  #swarm: CoreSwarm;
  #user: ConnectionUser | undefined;
  #storage: AccountStorage | undefined;
  #wallet: Wallet | undefined;
  #drainer: WalletDrainer | undefined;
  #stopFollowingPage: (() => void) | undefined;
  #idleTimer: number | undefined;
  #hasLoginToken = false;
  #loginAccount: string | undefined;
  #isWalletStored = true;
  #clock: { offsetMs: number; readStepMs: () => number } | undefined;
  #closing: Promise<void> | undefined;
  /** Ends the wait of the first dial. */
  #allowDial: (() => void) | undefined;

  /** Returns a connection that no title uses, and gives it to `user`. Without a user, it is kept for the next one. */
  static async acquire({ swarm, wasmUrl }: ConnectOptions, user?: ConnectionUser): Promise<Connection> {
    const [module, key] = [await loadCore(wasmUrl), formatKey(swarm)];
    for (;;) {
      const candidates = [...connections].filter((connection) => connection.#key === key);
      const available = candidates.find((connection) => !connection.#user) ?? (user ? undefined : candidates[0]);
      const handover = candidates.map((connection) => connection.#user?.getHandover()).find(Boolean);
      if (available ?? !handover) {
        const connection = available ?? new Connection(module, swarm, user !== undefined);
        if (!connection.#user) connection.#setUser(user, swarm);
        return connection;
      }
      await handover;
    }
  }

  static isInUse(swarm: SwarmOptions): boolean {
    return [...connections].some((connection) => connection.#user && connection.#key === formatKey(swarm));
  }

  /** Closes the connections that no title uses, including those of titles that are closing. */
  static async closeIdle(): Promise<void> {
    for (const connection of [...connections]) await connection.#user?.getHandover();
    await Promise.all(Connection.#listIdle().map((connection) => connection.#close()));
  }

  static #listIdle(): Connection[] {
    return [...connections].filter((connection) => !connection.#user);
  }

  private constructor(
    private readonly module: Core,
    options: SwarmOptions,
    hasUser: boolean,
  ) {
    this.#key = formatKey(options);
    this.#swarm = this.#convertOptions(options);
    this.starting = this.#start(options, hasUser);
    this.starting.catch(() => this.#close());
    connections.add(this);
  }

  /** Keeps the connection for the next title. Call it after the `close` of the user's session. */
  release(): void {
    if (connections.has(this)) this.#setUser(undefined);
    else void this.#close();
  }

  /** Follows the start of the user's session, which has then asked for its first uploaders if it needs any. */
  handleSessionStart(): void {
    this.#allowDial?.();
  }

  #convertOptions(options: SwarmOptions): CoreSwarm {
    return convertSwarmOptions(options, (error) => this.#reportError(convertError(error)));
  }

  #setUser(user: ConnectionUser | undefined, options?: SwarmOptions): void {
    this.#user = user;
    if (options) this.#swarm = this.#convertOptions(options);
    // An idle connection that was not chosen is a surplus one, or of an account that has logged out.
    for (const other of Connection.#listIdle()) if (other !== this) void other.#close();
    clearTimeout(this.#idleTimer);
    if (user) {
      user.signal.addEventListener("abort", () => this.#drainer?.suspend());
      this.#unreportedErrors.forEach((error) => user.reportError(error));
      this.#unreportedErrors.clear();
      if (this.#clock && this.#clock.readStepMs() === 0) user.handleClockOffset(this.#clock.offsetMs);
    } else {
      this.#drainer?.suspend();
      this.#idleTimer = setTimeout(() => void this.#close(), IDLE_TIMEOUT_MS);
    }
  }

  async #start(options: SwarmOptions, hasUser: boolean): Promise<StartedConnection> {
    const gatewayKey = decodeGatewayKey(options);
    const loginSealer = gatewayKey && new LoginSealer(gatewayKey);
    this.#wallet = await this.#loadWallet(options.account);
    // A browser takes the upgrade request's header before it connects, so the Join must be known by then.
    const dialAllowed = loginSealer && hasUser ? this.#waitForSession() : undefined;
    const swarm: CoreSwarm = {
      ...this.#swarm,
      loginSealer,
      login: async () => (await Promise.all([this.#fetchLoginToken(), dialAllowed]))[0],
      formatSocketUrl: (address) => this.#swarm.formatSocketUrl(address),
    };
    const core = await this.module.connect(swarm, this.#wallet, {
      handleLogin: (account) => {
        this.#loginAccount = account;
        this.#drainer?.handleLogin();
      },
      handleClockOffset: (offsetMs) => {
        this.#clock = { offsetMs, readStepMs: watchClockStep() };
        void Promise.resolve().then(() => this.#user?.handleClockOffset(offsetMs));
      },
      handleAccountChange: () => this.#handleAccountChange(),
    });
    this.#stopFollowingPage = followPageLifecycle(core, () => this.#user?.handleReturn());
    const observer: SpendObserver = {
      applySpent: async (spent) => this.#user?.applySpent(spent),
      reportStatus: (status) => this.#user?.reportStatus(status) ?? false,
    };
    this.#drainer =
      this.#storage &&
      new WalletDrainer(this.module, this.#storage, {
        getSwarm: () => this.#swarm,
        // Between titles the viewer may have logged out.
        isActive: () => this.#user?.signal.aborted === false,
        getLoginAccount: () => this.#loginAccount,
        spendObserver: observer,
        // Tokens must not move into a wallet in memory.
        adoptWallet: this.#isWalletStored ? (wallet, signal) => core.adoptWallet(wallet, signal) : undefined,
        reportError: (error) => this.#reportError(error),
      });
    this.#drainer?.start();
    const source: SpendSource = {
      getPendingSpend: () => core.getPendingSpend(),
      resumeSpend: () => core.resumeSpend(),
      finishSpend: async (isReported) => isReported && !this.#closing && core.acknowledgeSpend(),
    };
    return { core, spender: new Spender(source, observer, null), drainer: this.#drainer };
  }

  #waitForSession(): Promise<void> {
    return new Promise((resolve) => {
      this.#allowDial = resolve;
      setTimeout(resolve, SESSION_TIMEOUT_MS);
    });
  }

  /** The next title opens another connection. Closing this one frees its wallet for a later login of its account. */
  #handleAccountChange(): void {
    connections.delete(this);
    this.#reportError(
      new ChunkpayError(
        "wallet_unavailable",
        "login returned a token of another account than before, so the connection has ended",
      ),
    );
    if (!this.#user) void this.#close();
  }

  /** Between titles the viewer may have logged out, so an idle connection ends with its token. */
  async #fetchLoginToken(): Promise<string> {
    if (this.#hasLoginToken && !this.#user) {
      void this.#close();
      throw new Error("no title uses the connection");
    }
    const token = await this.#swarm.login();
    this.#hasLoginToken = true;
    return token;
  }

  /** It falls back to a wallet in memory, because playback never waits for money. */
  async #loadWallet(account: string): Promise<Wallet> {
    const reportError = (error: unknown) => this.#reportError(convertError(error, "wallet_unavailable"));
    const loading = AccountStorage.open(account).then((storage) => (this.#storage = storage).createWallet(reportError));
    try {
      return await applyStorageTimeout(loading);
    } catch (error) {
      reportError(error);
      loading.then(
        (wallet) => wallet.unlock(),
        () => undefined,
      );
      this.#isWalletStored = false;
      return createMemoryWallet();
    }
  }

  #close(): Promise<void> {
    connections.delete(this);
    clearTimeout(this.#idleTimer);
    return (this.#closing ??= this.#stop());
  }

  async #stop(): Promise<void> {
    const started = await this.starting.catch(() => undefined);
    await started?.drainer?.close();
    await started?.spender.waitForFinish();
    await started?.core.close();
    this.#stopFollowingPage?.();
    this.#wallet?.unlock();
    this.#storage?.close();
  }

  #reportError(error: ChunkpayError): void {
    if (this.#user) this.#user.reportError(error);
    // An outage that continues is reported again.
    else if (error.code !== "gateway_unreachable") this.#unreportedErrors.set(error.code, error);
  }
}
