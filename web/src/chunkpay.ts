import type Hls from "hls.js";
import type { FragmentLoaderContext, HlsConfig, Level, PlaylistLoaderContext } from "hls.js";
import { Account, type AccountHost } from "./account.js";
import { type CoreSession, type CoreStatus, type CoreSwarm, loadCore } from "./core.js";
import { convertError } from "./errors.js";
import { createLoaderClass, type LoaderHost } from "./loader.js";
import { PlaybackMonitor } from "./monitor.js";
import { Origin } from "./origin.js";
import {
  convertSettings,
  convertSwarmOptions,
  decodePublisherKeys,
  DEFAULT_SETTINGS,
  getNetworkInformation,
  isMetered,
  mergeSettings,
} from "./settings.js";
import { StartupReader } from "./startup.js";
import { ChunkpayError } from "./types.js";
import type { Balance, Entitlement, Events, Options, Settings, Spent } from "./types.js";

const TICK_INTERVAL_MS = 1000;
/** hls.js would buffer up to 600 s, all of which a seek or an exit wastes. The peer reads further ahead by itself. */
const PLAYER_BUFFER_SECONDS = 10;
/** A fragment that is due within this play time does not wait for the module. It is the peer's urgent window. */
const URGENT_SECONDS = 3;

/** One viewer of one title: a peer behind the loaders of one hls.js instance. */
export class Chunkpay {
  /** Pass this to the constructor of hls.js. */
  readonly hlsConfig: Partial<HlsConfig>;

  readonly #options: Options;
  readonly #publisherKeys: Uint8Array<ArrayBuffer>[];
  readonly #origin: Origin;
  readonly #startupReader: StartupReader;
  readonly #swarm: CoreSwarm | undefined;
  readonly #events = new EventTarget();
  /** Aborts when `close` is called, which removes every listener of this object. */
  readonly #lifetime = new AbortController();
  readonly #timer: number;
  readonly #account: Account;
  #settings: Settings;
  /** The one start of the session that no caller needs. It never rejects. */
  #backgroundStart: Promise<unknown> | undefined;
  /** Undefined after a failed start, so that the next caller tries again. */
  #sessionStarting: Promise<CoreSession> | undefined;
  /** Set from the start of the session until `close` is called. */
  #session: CoreSession | undefined;
  #closing: Promise<void> | undefined;
  #hls: Hls | undefined;
  #monitor: PlaybackMonitor | undefined;
  #levelCap = -1;
  /** The play time of the first fragment that hls.js asked for. */
  #startSeconds: number | undefined;

  /** Downloads and starts the WebAssembly module ahead of the first title, which then reaches peers sooner. */
  static async preload(wasmUrl?: string | URL): Promise<void> {
    await loadCore(wasmUrl);
  }

  /** Starts to load the manifest. It throws a TypeError for an invalid option. */
  constructor(options: Options) {
    this.#options = options;
    this.#publisherKeys = decodePublisherKeys(options.publisherKey);
    this.#settings = mergeSettings(DEFAULT_SETTINGS, options.settings);
    this.#origin = new Origin(options);
    this.#startupReader = new StartupReader(this.#origin, options.title, this.#publisherKeys, this.#lifetime.signal);
    this.#swarm = options.swarm && convertSwarmOptions(options.swarm, (error) => this.#reportError(error));
    const host: LoaderHost = {
      origin: this.#origin,
      startupReader: this.#startupReader,
      waitForSession: (dueSeconds) => this.#waitForSession(dueSeconds),
      getSession: () => this.#getSession(),
      reportError: (error) => this.#reportError(error),
    };
    this.hlsConfig = {
      pLoader: createLoaderClass<PlaylistLoaderContext>(host),
      fLoader: createLoaderClass<FragmentLoaderContext>(host),
      progressive: false,
      lowLatencyMode: false,
      maxBufferLength: PLAYER_BUFFER_SECONDS,
      maxMaxBufferLength: PLAYER_BUFFER_SECONDS,
    };
    const accountHost: AccountHost = {
      signal: this.#lifetime.signal,
      getSession: () => this.#getSession(),
      applyEntitlement: (entitlement) => {
        this.#origin.entitlement = entitlement;
        this.#updateLevelCap();
      },
      emit: (type, detail) => this.#emit(type, detail),
      reportError: (error) => this.#reportError(error),
    };
    this.#account = new Account(accountHost, options, this.#swarm);
    this.#timer = setInterval(() => this.#runTick(), TICK_INTERVAL_MS);
    getNetworkInformation()?.addEventListener("change", () => this.updateSettings({}), this.#listenerOptions);
  }

  /**
   * Follows the play position of `hls`, and keeps its automatic quality below the renditions that are locked.
   * Destroying `hls` closes this object.
   */
  attach(hls: Hls): void {
    if (this.#hls) throw new Error("this Chunkpay is already attached; create one for each title and player");
    this.#hls = hls;
    // Reading the names from the instance's class lets this package import only types from hls.js.
    const { Events } = hls.constructor as typeof Hls;
    hls.on(Events.MANIFEST_PARSED, () => this.#updateLevelCap());
    hls.on(Events.LEVELS_UPDATED, () => this.#updateLevelCap());
    hls.on(Events.MEDIA_ATTACHED, () => this.#monitorMedia());
    hls.on(Events.FRAG_LOADING, (_, { frag }) => {
      if (frag.sn !== "initSegment") this.#startSeconds ??= frag.start;
      this.#sendPlayhead();
    });
    hls.on(Events.DESTROYING, () => void this.close());
    this.#monitorMedia();
  }

  /** Adds a listener, and returns the function that removes it. */
  on<Type extends keyof Events>(type: Type, listener: (detail: Events[Type]) => void): () => void {
    const handleEvent = (event: Event) => listener((event as CustomEvent<Events[Type]>).detail);
    this.#events.addEventListener(type, handleEvent);
    return () => this.#events.removeEventListener(type, handleEvent);
  }

  get settings(): Readonly<Settings> {
    return this.#settings;
  }

  /** Whether the link is metered, which keeps uploading off. */
  get isMetered(): boolean {
    return isMetered(this.#settings);
  }

  /** The entitlement to premium renditions, until it expires. */
  get entitlement(): Entitlement | undefined {
    return this.#origin.isEntitled ? this.#origin.entitlement : undefined;
  }

  /** Changes the given settings. Chunks in transit are completed and paid for. */
  updateSettings(changes: Partial<Settings>): void {
    this.#settings = mergeSettings(this.#settings, changes);
    this.#runInBackground(this.#session?.setSettings(convertSettings(this.#settings)));
  }

  /** Whether a level of hls.js is a premium rendition. */
  isPremium(level: Level): boolean {
    return (this.#session ?? this.#startupReader).premiumPlaylists.includes(this.#origin.resolvePath(level.uri));
  }

  /** Reads the account's current balance from the ledger. */
  getBalance(): Promise<Balance> {
    return this.#account.getBalance();
  }

  /** Redeems the earned tokens now, rather than within a minute. */
  redeem(): Promise<void> {
    return this.#account.redeem();
  }

  /**
   * Spends `amount` micro-credits of cash. After a rejection with the code `timeout` or `unknown`, the spend stays
   * in the wallet and takes effect at most once; `spend` rejects with `spend_pending` until `resumeSpend` succeeds.
   */
  spend(purpose: "quality" | "bill", amount: number): Promise<Spent> {
    return this.#account.spend(purpose, amount);
  }

  /** Completes a spend whose outcome is unknown, or returns null if there is none. Each session begins with this. */
  resumeSpend(): Promise<Spent | null> {
    return this.#account.resumeSpend();
  }

  /** Applies and stores an entitlement, such as one bought on another device, unless the current one lasts longer. */
  setEntitlement(entitlement: Entitlement): Promise<void> {
    return this.#account.setEntitlement(entitlement);
  }

  /** Pays for the chunks in transit, redeems the earnings and frees the cache. It never rejects. */
  close(): Promise<void> {
    return (this.#closing ??= this.#stopSession());
  }

  get #listenerOptions(): AddEventListenerOptions {
    return { signal: this.#lifetime.signal };
  }

  async #getSession(): Promise<CoreSession> {
    this.#checkOpen();
    this.#sessionStarting ??= this.#startSession().catch((error: unknown) => {
      this.#sessionStarting = undefined;
      throw error;
    });
    const session = await this.#sessionStarting;
    this.#checkOpen();
    return session;
  }

  /** Starting the module occupies the page's thread, so it follows the first frame (journal/browser-startup.md). */
  #startInBackground(): Promise<unknown> {
    return (this.#backgroundStart ??= this.#getSession().catch((error: unknown) => this.#reportError(error)));
  }

  async #waitForSession(dueSeconds: number): Promise<boolean> {
    const slackMs = 1000 * (dueSeconds - (this.#findPlayhead() ?? dueSeconds) - URGENT_SECONDS);
    if (!this.#session && slackMs > 0) {
      await Promise.race([this.#startInBackground(), new Promise((resolve) => setTimeout(resolve, slackMs))]);
    }
    this.#checkOpen();
    return this.#session !== undefined;
  }

  #checkOpen(): void {
    if (this.#lifetime.signal.aborted) throw new ChunkpayError("closed", "this Chunkpay is closed");
  }

  async #startSession(): Promise<CoreSession> {
    const coreLoading = loadCore(this.#options.wasmUrl).catch((error: unknown) => {
      throw convertError(error, "wasm_unavailable");
    });
    const [core, wallet] = await Promise.all([coreLoading, this.#account.getWallet()]);
    const session = await core.open({
      title: this.#options.title,
      publisherKeys: this.#publisherKeys,
      origin: this.#startupReader,
      settings: convertSettings(this.#settings),
      swarm: this.#swarm,
      wallet,
    });
    // Without the playhead, the peer would take the chunks after the repeated reads for urgent.
    this.#sendPlayhead(session);
    await this.#startupReader.handOver(session);
    if (this.#lifetime.signal.aborted) return session;
    this.#session = session;
    this.updateSettings({});
    this.#account.start(session);
    return session;
  }

  async #stopSession(): Promise<void> {
    this.#lifetime.abort();
    clearInterval(this.#timer);
    this.#session = this.#hls = undefined;
    // A failed start has been reported, and leaves nothing to close.
    const session = await this.#sessionStarting?.catch(() => undefined);
    if (session) this.#recordStatus(await session.close());
    await this.#account.close();
  }

  #monitorMedia(): void {
    const media = this.#hls?.media;
    if (!media || media === this.#monitor?.media) return;
    this.#monitor = new PlaybackMonitor(media, this.#lifetime.signal);
    media.addEventListener("loadeddata", () => void this.#startInBackground(), this.#listenerOptions);
    // Unlike a timer, these events are not throttled in a background tab.
    for (const type of ["timeupdate", "seeking"]) {
      media.addEventListener(type, () => this.#sendPlayhead(), this.#listenerOptions);
    }
  }

  #findPlayhead(): number | undefined {
    const media = this.#hls?.media;
    // Before the first frame, currentTime is 0 even if playback will start elsewhere.
    const hasPosition = media && (media.seeking || media.played.length > 0 || media.currentTime > 0);
    return hasPosition ? media.currentTime : this.#startSeconds;
  }

  #sendPlayhead(session = this.#session): void {
    const seconds = this.#findPlayhead();
    if (seconds !== undefined) this.#runInBackground(session?.setPlayhead(seconds));
  }

  #updateLevelCap(): void {
    if (!this.#hls) return;
    const firstLocked = this.entitlement ? -1 : this.#hls.levels.findIndex((level) => this.isPremium(level));
    const levelCap = Math.max(firstLocked - 1, -1);
    // Writing only on a change leaves a cap that the page has set alone.
    if (levelCap !== this.#levelCap) this.#hls.autoLevelCapping = this.#levelCap = levelCap;
  }

  #runTick(): void {
    const session = this.#session;
    if (!session) return void this.#startInBackground();
    this.#sendPlayhead();
    this.#updateLevelCap();
    if (this.#monitor) this.#runInBackground(session.reportPlayback(this.#monitor.takeReport()));
    this.#runInBackground(session.getStatistics().then((status) => this.#recordStatus(status)));
  }

  #recordStatus({ statistics, balance }: CoreStatus): void {
    this.#emit("statistics", statistics);
    if (balance) this.#account.recordBalance(balance);
  }

  #runInBackground(work: Promise<unknown> | undefined): void {
    work?.catch((error: unknown) => this.#reportError(error));
  }

  #reportError(error: unknown): void {
    if (!this.#lifetime.signal.aborted) this.#emit("error", convertError(error));
  }

  /** Listeners run in a microtask, so never inside a call from the WebAssembly module. */
  #emit<Type extends keyof Events>(type: Type, detail: Events[Type]): void {
    queueMicrotask(() => this.#events.dispatchEvent(new CustomEvent(type, { detail })));
  }
}
