// The interface of the WebAssembly module, which web/wasm implements.
import type { Bytes } from "./crypto.js";
import { convertError } from "./errors.js";
import type { LoginSealer } from "./login-seal.js";
import type { Balance, Order, Quote, SeederStatistics, Settings, Spent, Statistics } from "./types.js";

export interface Core {
  /** Opens a title that has no gateway. */
  open(options: CoreOptions): Promise<CoreSession>;
  /** Starts to connect in the background. */
  connect(swarm: CoreSwarm, wallet: CoreWallet, observer: CoreConnectionObserver): Promise<CoreConnection>;
  openSeeder(options: CoreSeederOptions): Promise<CoreSeeder>;
  /** Reads a wallet without a connection. It rejects if the wallet is damaged, or of a later release. */
  inspectWallet(swarm: CoreSwarm, wallet: CoreWallet): Promise<WalletState>;
  /**
   * Tries for up to 20 s, or until `signal` aborts, to settle a free wallet on a connection of its own. It resumes the
   * wallet's spend only with `observer`.
   */
  drainWallet(
    swarm: CoreSwarm,
    wallet: CoreWallet,
    observer: CoreSpendObserver | undefined,
    signal: AbortSignal,
  ): Promise<DrainResult>;
}

export interface CoreSpendObserver {
  /** Resolves to whether the success has been reported. If not, the spend stays in the wallet. */
  handleSpent(spent: Spent): Promise<boolean>;
}

export interface CoreOptions {
  title: string;
  publisherKeys: Uint8Array[];
  /** Returns the root or a page of the manifest. The module loads nothing else. */
  readManifestFile(path: string): Promise<Bytes>;
  settings: CoreSettings;
  swarm: CoreSwarm | undefined;
}

export interface CoreSettings {
  uploadBitsPerSecond: number;
  monthlyUploadBytes: number;
  cacheBytes: number;
  spendingLimit: number;
  originOnly: boolean;
}

export interface CoreSwarm {
  getIceServers(): Promise<{ urls: string[]; username: string; credential: string }[]>;
  relayOnly: boolean;
  useCash: boolean;
  /** Each is a host:port. A single one is dialed before any fetch of the directory, and several replace it. */
  gatewayAddresses: string[];
  fetchDirectory(signal: AbortSignal): Promise<Uint8Array>;
  /** Returns the header Date of a gateway in Unix milliseconds, or NaN if it is hidden. A cache may make it early. */
  fetchServerTime(): Promise<number>;
  login(): Promise<string>;
  /** Without it, the login follows the WebSocket upgrade. */
  loginSealer?: LoginSealer | undefined;
  /** Must not throw. */
  formatSocketUrl(address: string): string;
  /** Must not throw. */
  reportError(error: CoreError): void;
}

/** No method may throw. */
export interface CoreConnectionObserver {
  /** `account` is the ID of the login's account. */
  handleLogin(account: string): void;
  /** `offsetMs` is the gateways' time minus the device's, from each ticket. */
  handleClockOffset(offsetMs: number): void;
  /** A login was of another account than the first, which has ended the connection. */
  handleAccountChange(): void;
}

export interface CoreWallet {
  readonly contents: Uint8Array | undefined;
  save(contents: Uint8Array): Promise<void>;
  /** Stores `contents` before it returns, if it can. Must not throw. */
  saveUrgently(contents: Uint8Array): void;
}

/** The value with which the module's promises reject. */
export interface CoreError {
  code: string;
  message: string;
}

export interface CoreStatus {
  statistics: Statistics;
  balance?: Balance;
}

/** A gateway connection with its wallet. No method may be called after `close`. */
export interface CoreConnection {
  /** Opens the next title. The `close` of the previous one must have been called. */
  open(options: CoreOptions): Promise<CoreSession>;
  getBalance(): Promise<Balance>;
  getQuote(): Promise<Quote>;
  spend(purpose: string, amount: number, quote: Quote | undefined): Promise<Spent>;
  getPendingSpend(): Promise<Order | null>;
  resumeSpend(): Promise<Spent>;
  /** A spend that has succeeded stays pending until this call, so that a page that ends cannot hide it. */
  acknowledgeSpend(): Promise<void>;
  redeem(): Promise<void>;
  /** Moves the tokens of a wallet that no session uses into this one's. It waits for the first login for up to 20 s. */
  adoptWallet(wallet: CoreWallet, signal: AbortSignal): Promise<DrainResult>;
  /** Ends every pair, and has written the final redemptions by the time that it returns its promise. */
  suspend(): Promise<void>;
  resume(): Promise<void>;
  /** Replaces the gateway connection, which may be dead without an error. */
  handleNetworkChange(): Promise<void>;
  close(): Promise<void>;
}

/** The expected performance of the origin while nothing else uses the downlink. */
export interface CoreBandwidth {
  latencyMs: number;
  /** 0 before the first sample. */
  bytesPerMs: number;
  /** The last response's share of the bytes that the downlink has carried meanwhile. */
  share: number;
}

/** One title. No method may be called after `close`. */
export interface CoreSession {
  /** Whether the title has a premium track. */
  readonly hasPremium: boolean;
  /**
   * Returns the chunks that are cached, or that peers deliver before they are urgent and before `signal` aborts. The
   * others are undefined, and reserved for `addChunk` or `releaseChunks`. An ID is track * 2^32 + index.
   */
  readChunks(ids: number[], signal: AbortSignal): Promise<(Bytes | undefined)[]>;
  addChunk(id: number, data: Bytes): Promise<void>;
  releaseChunks(ids: number[]): Promise<void>;
  addOriginBytes(byteCount: number): Promise<void>;
  /** Adds a response of the origin that has just ended to the estimate of its bandwidth, and returns that. */
  recordOriginLoad(byteCount: number, durationMs: number): Promise<CoreBandwidth>;
  /** Follows a segment that needed no request. It returns how many of its bytes to load to refresh the estimate. */
  planProbe(trackIndex: number): Promise<number>;
  setPlayhead(seconds: number): Promise<void>;
  setSettings(settings: CoreSettings): Promise<void>;
  setEntitlement(token: string): Promise<void>;
  reportPlayback(report: PlaybackReport): Promise<void>;
  getStatistics(): Promise<CoreStatus>;
  /** Stops downloading, and resolves at the periodic frame, or when uploading ends, a read starts or `close` is called. */
  linger(): Promise<void>;
  /** Precedes `close`. If the page's seeder takes the session, it returns true, and `close` waits for the seeder. */
  keepServing(): Promise<boolean>;
  /** Precedes `close`, which then waits until no other viewer needs the title. The next title may start at once. */
  handOver(): Promise<void>;
  /** Names the title that is likely to follow, or none with "". It needs a connection. */
  prepareTitle(title: string): Promise<void>;
  close(): Promise<CoreStatus>;
}

export interface WalletState {
  /** The ID of the account that first logged in with the wallet. */
  account: string;
  /** The spend that is pending in the wallet. */
  order: Order | null;
  hasTokens: boolean;
}

/** The outcome of an attempt on a wallet, whose `contents` then show what is left. */
export interface DrainResult {
  /** Why a resumed spend has not succeeded. */
  error?: CoreError;
  /** Whether the login was of another account than the wallet's. */
  isOfOtherAccount: boolean;
}

/** The arguments of the module's `openSeeder`. */
export interface CoreSeederOptions {
  publisherKeys: Uint8Array[];
  swarm: CoreSwarm;
  settings: Settings;
  /** Returns at most `length` bytes, which are not yet verified. */
  readRange(title: string, path: string, offset: number, length: number, signal: AbortSignal): Promise<Bytes>;
  /** Returns a new wallet for a slot, whose previous title has closed. */
  getWallet(slot: number): Promise<CoreWallet>;
  listPremieres(signal: AbortSignal): Promise<CorePremiere[]>;
}

export interface CorePremiere {
  title: string;
  releaseAtMs: number;
  track: number;
  chunkCount: number;
  share: number;
}

export interface CoreSeeder {
  setSettings(settings: Settings): Promise<void>;
  getStatistics(): Promise<SeederStatistics>;
  suspend(): Promise<void>;
  resume(): Promise<void>;
  handleNetworkChange(): Promise<void>;
  redeem(): Promise<void>;
  close(): Promise<void>;
}

export interface PlaybackReport {
  /** A value of the protocol's `Platform`. */
  platform: number;
  playMs: number;
  playedKib: number;
  lowBufferMs: number;
  rebufferMs: number;
  stallCount: number;
  startupMs: number;
}

/** The build defines it, in the module too. */
declare const PACKAGE_VERSION: string;

declare const Go: new () => {
  argv: string[];
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
};

/** The classic script that holds this package. It is known only while that script is evaluated. */
const scriptUrl = typeof document === "object" && (document.currentScript as HTMLScriptElement | null)?.src;

/** All titles of a page share the download, so one that hangs must end. */
const STALL_TIMEOUT_MS = 20_000;

let loading: Promise<Core> | undefined;
let isLoaded = false;

/** Whether `loadCore` has succeeded, so that another session costs no download. */
export function isCoreLoaded(): boolean {
  return isLoaded;
}

/** Returns the module, which all sessions of a page share. A failed load is retried by the next call. */
export function loadCore(url?: string | URL): Promise<Core> {
  loading ??= startCore(url).then(
    (core) => {
      isLoaded = true;
      return core;
    },
    (error: unknown) => {
      loading = undefined;
      throw convertError(error, "wasm_unavailable");
    },
  );
  return loading;
}

/** A bundler that emits a classic script leaves `import.meta` empty. Others find the asset by the first expression. */
function getDefaultUrl(): URL {
  return import.meta.url
    ? new URL("./chunkpay.wasm", import.meta.url)
    : new URL("chunkpay.wasm", scriptUrl || document.baseURI);
}

/** It rejects with a TypeError after a network error, and if the download stalls. */
async function instantiateModule(
  url: string | URL,
  cache: RequestCache,
  imports: WebAssembly.Imports,
): Promise<WebAssembly.Instance> {
  const controller = new AbortController();
  let timer: number | undefined;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(), STALL_TIMEOUT_MS);
  };
  const followProgress = async ({ body }: Response) => {
    const reader = body?.getReader();
    while (reader && !(await reader.read()).done) restartTimer();
    clearTimeout(timer);
  };
  try {
    restartTimer();
    const response = await fetch(url, { cache, signal: controller.signal });
    if (!response.ok) throw new Error(`${response.url} returned HTTP status ${response.status}`);
    followProgress(response.clone()).catch(() => undefined);
    // Only streaming compilation uses the browser's cache of compiled code, and it requires this media type.
    const { instance } = await (response.headers.get("Content-Type") === "application/wasm"
      ? WebAssembly.instantiateStreaming(response, imports)
      : WebAssembly.instantiate(await response.arrayBuffer(), imports));
    return instance;
  } catch (error) {
    throw controller.signal.aborted
      ? new TypeError(`the download of the module received no byte for ${STALL_TIMEOUT_MS} ms`)
      : error;
  } finally {
    clearTimeout(timer);
  }
}

async function startCore(url: string | URL = getDefaultUrl()): Promise<Core> {
  // Go's runtime throws when it is evaluated on a platform that lacks what it needs.
  await import("go-wasm-runtime");
  // A download also fails if the browser cannot write it to its cache, as when two tabs start together.
  return runModule(url, "default").catch((error: unknown) => {
    if (error instanceof TypeError) return runModule(url, "no-store");
    if (error instanceof ReleaseError || error instanceof WebAssembly.LinkError) return runModule(url, "reload");
    throw error;
  });
}

/** The module is not of this script's release, as when the browser has cached an earlier one at the same URL. */
class ReleaseError extends Error {}

async function runModule(url: string | URL, cache: RequestCache): Promise<Core> {
  const go = new Go();
  const instance = await instantiateModule(url, cache, go.importObject);
  const callbackName = "__chunkpayCoreReady";
  go.argv = ["chunkpay", callbackName, PACKAGE_VERSION];
  try {
    return await new Promise<Core>((resolve, reject) => {
      const refuse = () => reject(new ReleaseError(`${url.toString()} did not start as release ${PACKAGE_VERSION}`));
      // A module before release 0.5 starts with any script, and passes no version. A later one exits.
      const acceptCore = (core: Core, version?: string) => (version === PACKAGE_VERSION ? resolve(core) : refuse());
      Reflect.set(globalThis, callbackName, acceptCore);
      go.run(instance).then(refuse, reject);
    });
  } finally {
    Reflect.deleteProperty(globalThis, callbackName);
  }
}
