// The interface of the WebAssembly module, which web/wasm implements.
import "go-wasm-runtime";
import type { Balance, Spent, Statistics } from "./types.js";

export interface Core {
  open(options: CoreOptions): Promise<CoreSession>;
  /** Redeems the tokens, and completes the pending spend, of a wallet that no session uses. */
  drainWallet(swarm: CoreSwarm, wallet: CoreWallet): Promise<{ spent: Spent | null; isEmpty: boolean }>;
}

export interface CoreOptions {
  title: string;
  publisherKeys: Uint8Array[];
  origin: CoreOrigin;
  settings: CoreSettings;
  swarm: CoreSwarm | undefined;
  /** Required with `swarm`. */
  wallet: CoreWallet | undefined;
}

export interface CoreOrigin {
  /** Returns at most `length` bytes, which are not yet verified. */
  readRange(path: string, offset: number, length: number, signal: AbortSignal): Promise<RangeResponse>;
}

export interface RangeResponse {
  status: number;
  bytes: Uint8Array<ArrayBuffer>;
}

export interface CoreSettings {
  uploadBitsPerSecond: number;
  cacheBytes: number;
  spendingLimit: number;
  originOnly: boolean;
}

export interface CoreSwarm {
  iceServers: { urls: string[]; username: string; credential: string }[];
  relayOnly: boolean;
  useCash: boolean;
  fetchDirectory(signal: AbortSignal): Promise<Uint8Array>;
  login(): Promise<string>;
  /** Must not throw. */
  formatSocketUrl(address: string): string;
  /** Must not throw. */
  reportError(error: CoreError): void;
}

export interface CoreWallet {
  readonly contents: Uint8Array | undefined;
  save(contents: Uint8Array): Promise<void>;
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

/** No method may be called after `close`. */
export interface CoreSession {
  readonly premiumPlaylists: string[];
  /** Returns verified bytes in a new buffer. A `length` of 0 means the rest of the file. */
  readRange(path: string, offset: number, length: number, signal: AbortSignal): Promise<Uint8Array<ArrayBuffer>>;
  readPlaylist(path: string, signal: AbortSignal): Promise<string>;
  setPlayhead(seconds: number): Promise<void>;
  setSettings(settings: CoreSettings): Promise<void>;
  setEntitlement(token: string): Promise<void>;
  reportPlayback(report: PlaybackReport): Promise<void>;
  getStatistics(): Promise<CoreStatus>;
  getBalance(): Promise<Balance>;
  spend(purpose: string, amount: number): Promise<Spent>;
  resumeSpend(): Promise<Spent | null>;
  redeem(): Promise<void>;
  close(): Promise<CoreStatus>;
}

export interface PlaybackReport {
  playMs: number;
  rebufferMs: number;
  startupMs: number;
}

declare const Go: new () => {
  argv: string[];
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
};

let loading: Promise<Core> | undefined;

/** Returns the module, which all sessions of a page share. A failed load is retried by the next call. */
export function loadCore(url: string | URL = new URL("./chunkpay.wasm", import.meta.url)): Promise<Core> {
  loading ??= startCore(url).catch((error: unknown) => {
    loading = undefined;
    throw error;
  });
  return loading;
}

async function startCore(url: string | URL): Promise<Core> {
  const response = await fetch(url);
  if (!response.ok) throw new Error(`${response.url} returned HTTP status ${response.status}`);
  const go = new Go();
  // Only streaming compilation uses the browser's cache of compiled code, and it requires this media type.
  const { instance } = await (response.headers.get("Content-Type") === "application/wasm"
    ? WebAssembly.instantiateStreaming(response, go.importObject)
    : WebAssembly.instantiate(await response.arrayBuffer(), go.importObject));
  const callbackName = "__chunkpayCoreReady";
  go.argv = ["chunkpay", callbackName];
  try {
    return await new Promise<Core>((resolve, reject) => {
      Reflect.set(globalThis, callbackName, resolve);
      go.run(instance).then(() => reject(new Error("the WebAssembly module exited")), reject);
    });
  } finally {
    Reflect.deleteProperty(globalThis, callbackName);
  }
}
