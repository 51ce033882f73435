// Earning without watching: the titles that a page serves besides the one that it plays.
import { addListener, createAbortController } from "./compat.js";
import { type CorePremiere, type CoreSeeder, type CoreSwarm, loadCore } from "./core.js";
import type { Bytes } from "./crypto.js";
import { WalletDrainer } from "./drainer.js";
import { convertError, OriginError } from "./errors.js";
import { followPageLifecycle } from "./lifecycle.js";
import {
  convertSettings,
  convertSwarmOptions,
  decodePublisherKeys,
  DEFAULT_SETTINGS,
  getNetworkInformation,
  mergeSettings,
} from "./settings.js";
import { AccountStorage, type Wallet } from "./storage.js";
import type { ChunkpayError, Options, SeederStatistics, Settings, SwarmOptions } from "./types.js";

/** The options of {@link Seeder}. The inherited ones are as for a player. */
export interface SeederOptions extends Pick<Options, "publisherKey" | "credentials" | "prepareRequest" | "wasmUrl"> {
  swarm: SwarmOptions;
  /** The URL of the directory that holds a directory for each title. Nothing else is fetched. Its query is kept. */
  titlesUrl: string | URL;
  settings?: Partial<Settings>;
  onError?: (error: ChunkpayError) => void;
}

/**
 * Keeps serving the titles of the page's players after they close, and serves ranges of titles that lack uploaders.
 * Each needs `upload` and its own setting. A page has at most one, which shares the link and the cache with its players.
 */
export class Seeder {
  readonly #options: SeederOptions;
  readonly #titlesUrl: URL;
  readonly #lifetime = createAbortController();
  readonly #wallets = new Map<number, Wallet>();
  readonly #starting: Promise<CoreSeeder>;
  #settings: Settings;
  #storage: AccountStorage | undefined;
  #drainer: WalletDrainer | undefined;
  #closing: Promise<void> | undefined;

  /** Starts to load the module. It throws a TypeError for an invalid option. */
  constructor(options: SeederOptions) {
    this.#options = options;
    this.#settings = mergeSettings(DEFAULT_SETTINGS, options.settings);
    this.#titlesUrl = new URL(options.titlesUrl, document.baseURI);
    this.#titlesUrl.pathname = this.#titlesUrl.pathname.replace(/\/?$/, "/");
    const swarm = convertSwarmOptions(options.swarm, (error) => this.#reportError(error));
    this.#starting = this.#start(decodePublisherKeys(options.publisherKey), swarm);
    this.#starting.catch((error: unknown) => this.#reportError(error));
  }

  get settings(): Readonly<Settings> {
    return this.#settings;
  }

  /** Changes the given settings. Chunks in transit are completed and paid for. */
  updateSettings(changes: Partial<Settings>): void {
    this.#settings = mergeSettings(this.#settings, changes);
    this.#starting
      .then((seeder) => seeder.setSettings(convertSettings(this.#settings)))
      .catch((error: unknown) => this.#reportError(error));
  }

  /** Returns the current totals, also after `close`. */
  async getStatistics(): Promise<SeederStatistics> {
    return (await this.#starting).getStatistics();
  }

  /** Ends all uploads, redeems the earnings and frees the cache. It never rejects. */
  close(): Promise<void> {
    return (this.#closing ??= this.#stop());
  }

  async #start(publisherKeys: Bytes[], swarm: CoreSwarm): Promise<CoreSeeder> {
    const core = await loadCore(this.#options.wasmUrl);
    const storage = await AccountStorage.open(this.#options.swarm.account).catch((error: unknown) => {
      throw convertError(error, "wallet_unavailable");
    });
    this.#storage = storage;
    const seeder = await core.openSeeder({
      publisherKeys,
      swarm,
      settings: convertSettings(this.#settings),
      readRange: (title, path, offset, length, signal) => this.#readRange(`${title}/${path}`, offset, length, signal),
      getWallet: async (slot) => {
        // The drainer redeems what the slot's previous title left.
        this.#wallets.get(slot)?.unlock();
        const wallet = await storage.createWallet((error) =>
          this.#reportError(convertError(error, "wallet_unavailable")),
        );
        this.#wallets.set(slot, wallet);
        return wallet;
      },
      listPremieres: (signal) => this.#listPremieres(signal),
    });
    const { signal } = this.#lifetime;
    this.#drainer = new WalletDrainer(core, storage, {
      getSwarm: () => swarm,
      isActive: () => true,
      reportError: (error) => this.#reportError(error),
    });
    this.#drainer.start();
    const network = getNetworkInformation();
    if (network) addListener(network, "change", () => this.updateSettings({}), signal);
    if (!signal.aborted) signal.addEventListener("abort", followPageLifecycle(seeder));
    return seeder;
  }

  async #stop(): Promise<void> {
    this.#lifetime.abort();
    await (await this.#starting.catch(() => undefined))?.close();
    await this.#drainer?.close();
    this.#wallets.forEach((wallet) => wallet.unlock());
    this.#storage?.close();
  }

  async #fetchFile(path: string, init: RequestInit): Promise<Response> {
    const { credentials, prepareRequest } = this.#options;
    const url = new URL(path.split("/").map(encodeURIComponent).join("/") + this.#titlesUrl.search, this.#titlesUrl);
    const request = new Request(url.href, { ...init, credentials });
    const response = await fetch((await prepareRequest?.(request)) ?? request, { signal: init.signal });
    if (!response.ok) throw new OriginError(url.href, response.status);
    return response;
  }

  async #readRange(path: string, offset: number, length: number, signal: AbortSignal): Promise<Bytes> {
    const headers = { Range: `bytes=${offset}-${offset + length - 1}` };
    const response = await this.#fetchFile(path, { headers, signal });
    // Whole files would cost the origin more than seeding saves.
    if (response.status !== 206 && (offset > 0 || Number(response.headers.get("Content-Length")) > length)) {
      throw new Error(`the origin ignored the range of ${path}`);
    }
    return new Uint8Array(await response.arrayBuffer());
  }

  async #listPremieres(signal: AbortSignal): Promise<CorePremiere[]> {
    const premieres = (await (await this.#fetchFile("premieres.json", { signal })).json()) as Record<string, unknown>[];
    return premieres.map((premiere) => ({
      title: String(premiere.title),
      releaseAtMs: Date.parse(String(premiere.release_at)) || 0,
      track: Number(premiere.track) || 0,
      chunkCount: Number(premiere.chunk_count) || 0,
      share: Number(premiere.share) || 0,
    }));
  }

  #reportError(error: unknown): void {
    // The listener never runs inside a call from the WebAssembly module.
    if (!this.#lifetime.signal.aborted) void Promise.resolve().then(() => this.#options.onError?.(convertError(error)));
  }
}
