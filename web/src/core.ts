// The interface of the WebAssembly module, which web/wasm implements.
import type { Bytes } from "./crypto.js";
import type { CoreMoney, DrainResult } from "./money.js";
import type { CoreSeeder, CoreSeederOptions } from "./seeder.js";
import type { Balance, Statistics } from "./types.js";

export interface Core {
  open(options: CoreOptions): Promise<CoreSession>;
  openSeeder(options: CoreSeederOptions): Promise<CoreSeeder>;
  /** Redeems the tokens, and completes the pending spend, of a wallet that no session uses. */
  drainWallet(swarm: CoreSwarm, wallet: CoreWallet): Promise<DrainResult>;
}

export interface CoreOptions {
  title: string;
  publisherKeys: Uint8Array[];
  /** Returns the root or a page of the manifest. The module loads nothing else. */
  readManifestFile(path: string): Promise<Bytes>;
  settings: CoreSettings;
  swarm: CoreSwarm | undefined;
  /** Required with `swarm`. */
  wallet: CoreWallet | undefined;
}

export interface CoreSettings {
  uploadBitsPerSecond: number;
  cacheBytes: number;
  spendingLimit: number;
  originOnly: boolean;
}

export interface CoreSwarm {
  getIceServers(): Promise<{ urls: string[]; username: string; credential: string }[]>;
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
  /** Whether the peer has an uploader, or neighbours that will soon hold what it needs. */
  expectsPeers: boolean;
}

/** No method may be called after `close`. */
export interface CoreSession extends CoreMoney {
  /**
   * Returns the chunks that are cached, or that peers deliver before they are urgent and before `signal` aborts. The
   * others are undefined, and reserved for `addChunk` or `releaseChunks`. An ID is track * 2^32 + index.
   */
  readChunks(ids: number[], signal: AbortSignal): Promise<(Bytes | undefined)[]>;
  addChunk(id: number, data: Bytes): Promise<void>;
  releaseChunks(ids: number[]): Promise<void>;
  addOriginBytes(byteCount: number): Promise<void>;
  setPlayhead(seconds: number): Promise<void>;
  setSettings(settings: CoreSettings): Promise<void>;
  setEntitlement(token: string): Promise<void>;
  reportPlayback(report: PlaybackReport): Promise<void>;
  getStatistics(): Promise<CoreStatus>;
  /** Precedes `close`. If the page's seeder takes the session, it returns true, and `close` waits for the seeder. */
  keepServing(): Promise<boolean>;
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

/** The classic script that holds this package. It is known only while that script is evaluated. */
const scriptUrl = typeof document === "object" && (document.currentScript as HTMLScriptElement | null)?.src;

let loading: Promise<Core> | undefined;

/** Returns the module, which all sessions of a page share. A failed load is retried by the next call. */
export function loadCore(url?: string | URL): Promise<Core> {
  loading ??= startCore(url).catch((error: unknown) => {
    loading = undefined;
    throw error;
  });
  return loading;
}

/** A bundler that emits a classic script leaves `import.meta` empty. Others find the asset by the first expression. */
function getDefaultUrl(): URL {
  return import.meta.url
    ? new URL("./chunkpay.wasm", import.meta.url)
    : new URL("chunkpay.wasm", scriptUrl || document.baseURI);
}

async function startCore(url: string | URL = getDefaultUrl()): Promise<Core> {
  // Go's runtime throws when it is evaluated on a platform that lacks what it needs.
  await import("go-wasm-runtime");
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
