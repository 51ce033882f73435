// eslint-disable-next-line @typescript-eslint/ban-ts-comment
/** @ts-ignore: hls.js is optional. Unlike a line comment, this one is copied to the declarations. */
import type { default as Hls, HlsConfig, Level } from "hls.js";
import { Account, type AccountHost } from "./account.js";
import { attachHls, createHlsConfig } from "./adapters/hls.js";
import { BUFFER_FLOOR_SECONDS, PeerCache } from "./cache.js";
import { addListener, createAbortController, isSupported } from "./compat.js";
import { Connection } from "./connection.js";
import {
  type CoreSession,
  type CoreSettings,
  type CoreStatus,
  type CoreSwarm,
  isCoreLoaded,
  loadCore,
} from "./core.js";
import type { Bytes } from "./crypto.js";
import { deleteEntitlementCookies, EXPIRY_MARGIN_MS } from "./entitlement.js";
import { convertError, describeUri, ManifestUnavailableError } from "./errors.js";
import { isVerifiedBuffer, type LoaderHost, TitleLoader } from "./loader.js";
import { PlaybackMonitor } from "./monitor.js";
import type { Player, PlayerRequest, PlayerResponse } from "./player.js";
import { Reloader } from "./premium/reloader.js";
import {
  convertSettings,
  convertSwarmOptions,
  decodePublisherKeys,
  DEFAULT_SETTINGS,
  getNetworkInformation,
  isMetered,
  mergeSettings,
} from "./settings.js";
import { Succession } from "./succession.js";
import { ChunkpayError } from "./types.js";
import type {
  Balance,
  ConnectOptions,
  Entitlement,
  Events,
  LockedRendition,
  Options,
  Order,
  Quote,
  Settings,
  Spent,
} from "./types.js";

const TICK_INTERVAL_MS = 1000;
/** The size of the module with gzip. */
const MODULE_BYTES = 2_200_000;
/** The longest that a download of the module which takes less than a second waits for the buffer floor. */
const MODULE_DELAY_MS = 5000;

/** One viewer of one title: a peer between one player and its CDN. */
export class Chunkpay {
  /** False on a platform older than Chromium 67, where the adapters leave the player as it is. */
  readonly isSupported = isSupported;

  /** Pass this to the constructor of hls.js. */
  readonly hlsConfig: Partial<HlsConfig>;

  readonly #options: Options;
  readonly #publisherKeys: Bytes[];
  readonly #cache: PeerCache;
  readonly #loader: TitleLoader;
  readonly #swarm: CoreSwarm | undefined;
  /** The constructor of EventTarget needs Chromium 64. */
  readonly #events: EventTarget = document.createTextNode("");
  /** Aborts when `close` is called, which removes every listener of this object. */
  readonly #lifetime = createAbortController();
  readonly #timer: number | undefined;
  readonly #createdAtMs = performance.now();
  readonly #account: Account;
  /** Undefined without the option `swarm`. */
  readonly #succession: Succession | undefined;
  readonly #reloader = new Reloader();
  #settings: Settings;
  /** The one start of the session that no caller needs. It never rejects. */
  #backgroundStart: Promise<unknown> | undefined;
  /** Whether `#backgroundStart` failed in an outage of the manifest, and is repeated once that has loaded. */
  #isStartDeferred = false;
  /** Undefined after a failed start, so that the next caller tries again. */
  #sessionStarting: Promise<CoreSession> | undefined;
  /** Set from the start of the session until `close` is called. */
  #session: CoreSession | undefined;
  /** Whether a later publication has replaced the manifest during playback. The session then only serves the account. */
  #isOriginOnly = false;
  #closing: Promise<void> | undefined;
  /** Set from the call of `close` until the connection is released, or kept for a `Seeder`. */
  #handover: Promise<unknown> | undefined;
  #player: Player | undefined;
  #monitor: PlaybackMonitor | undefined;

  /** Downloads and starts the WebAssembly module ahead of the first title, which then reaches peers sooner. */
  static async preload(wasmUrl?: string | URL): Promise<void> {
    await loadCore(wasmUrl);
  }

  /** Like `preload`, and also starts to connect. A title with the same `swarm` that starts within 5 minutes uses the connection. */
  static async connect(options: ConnectOptions): Promise<void> {
    if (isSupported) await (await Connection.acquire(options)).starting;
  }

  /** Closes the connection that the page keeps for its next title, and deletes the entitlement's cookie, as at a logout. It never rejects. */
  static disconnect(): Promise<void> {
    deleteEntitlementCookies();
    return Connection.closeIdle();
  }

  /** Starts to load the manifest. It throws a TypeError for an invalid option. */
  constructor(options: Options) {
    this.#options = options;
    this.#publisherKeys = decodePublisherKeys(options.publisherKey);
    this.#settings = mergeSettings(DEFAULT_SETTINGS, options.settings);
    this.#swarm = options.swarm && convertSwarmOptions(options.swarm, (error) => this.#reportError(error));
    this.#cache = new PeerCache(() => (this.#swarm ? this.#startIfBuffered() : undefined));
    const loaderHost: LoaderHost = {
      cache: this.#cache,
      signal: this.#lifetime.signal,
      handleManifestChange: (hasSegment) => (hasSegment ? this.#leaveSwarm() : this.#restartSession()),
      checkStoredEntitlement: () => this.#account.checkStoredEntitlement(this.#swarm),
      handlePlayheadChange: () => {
        this.#followMedia();
        // A hidden tab may have no tick for a minute.
        this.#reloadIfDue();
      },
      reloadIfDue: () => this.#reloadIfDue(),
      reportError: (error) => this.#reportError(error),
    };
    this.#loader = new TitleLoader(loaderHost, options, this.#publisherKeys);
    this.hlsConfig = isSupported ? createHlsConfig(this) : {};
    const accountHost: AccountHost = {
      signal: this.#lifetime.signal,
      getSession: () => this.#getSession(),
      getHandover: () => this.#handover,
      entitlement: this.#loader.entitlement,
      // The WebAssembly module may be the caller, and a reload calls it.
      handleEntitlementChange: () => void Promise.resolve().then(() => this.#reloadIfDue()),
      emit: (type, detail) => this.#emit(type, detail),
      reportError: (error) => this.#reportError(error),
    };
    this.#account = new Account(accountHost, options);
    if (!isSupported) return;
    const { title, swarm, nextTitle } = options;
    this.#succession = swarm && new Succession(title, swarm, nextTitle, () => this.#getCoreSettings());
    // The player's first request waits for the manifest, and reports a failure.
    this.#loader.loadManifest().catch(() => undefined);
    this.#timer = setInterval(() => this.#runTick(), TICK_INTERVAL_MS);
    const network = getNetworkInformation();
    if (network) addListener(network, "change", () => this.updateSettings({}), this.#lifetime.signal);
  }

  /** Follows the play position of `hls`, and reloads it when premium starts or ends. Destroying it closes this object. */
  attach(hls: Hls): void {
    attachHls(this, hls);
  }

  /** For an adapter: follows `player`, whose requests the adapter passes to {@link load}. */
  attachPlayer(player: Player): void {
    if (this.#player) throw new Error("this Chunkpay is already attached; create one for each title and player");
    this.#player = player;
    this.#succession?.markAttached();
    this.#followMedia();
  }

  /** For an adapter: answers a request from peers or the origin. It never rejects. */
  load(request: PlayerRequest): Promise<PlayerResponse> {
    // A page may attach its media element just after it has started the first request.
    void Promise.resolve().then(() => this.#followMedia());
    return this.#loader.load(request);
  }

  /** For an adapter: whether `data` is the buffer of a result of {@link load}, or a view of it. */
  isVerified(data: unknown): boolean {
    return isVerifiedBuffer(data);
  }

  /** For an adapter: emits and returns the error for a response that its player has loaded without {@link load}. */
  reportUnverified(url: string): Error {
    const cause = "a loader, plugin or hook that the page has added to the player";
    const error = new ChunkpayError("unverified", `${describeUri(url)} was loaded or replaced by ${cause}`);
    this.#reportError(error);
    return error;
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
    return this.#loader.entitlement.current;
  }

  /** Changes the given settings. Chunks in transit are completed and paid for. */
  updateSettings(changes: Partial<Settings>): void {
    this.#settings = mergeSettings(this.#settings, changes);
    this.#runInBackground(this.#session?.setSettings(this.#getCoreSettings()));
    if (!this.#session) this.#succession?.applySettings();
  }

  /** Whether a level of hls.js, or any `{ uri }` of a media playlist, is a premium rendition. */
  isPremium({ uri, audioGroups = [] }: Pick<Level, "uri"> & Partial<Pick<Level, "audioGroups">>): boolean {
    const { manifest, premium } = this.#loader;
    return (
      premium.isPremiumPlaylist(manifest, new URL(uri, document.baseURI)) || premium.hasOnlyPremiumAudio(audioGroups)
    );
  }

  /** The premium renditions that the player's playlist lacks, which a quality menu may offer for sale. */
  get lockedRenditions(): LockedRendition[] {
    return this.#loader.premium.lockedRenditions;
  }

  /** Reads the account's current balance from the ledger. */
  getBalance(): Promise<Balance> {
    return this.#account.getBalance();
  }

  /** Redeems the earned tokens now, rather than within a minute. */
  redeem(): Promise<void> {
    return this.#account.redeem();
  }

  /** Reads from the ledger what the account has bought and the current price, and applies its entitlement. */
  getQuote(): Promise<Quote> {
    return this.#account.getQuote();
  }

  /**
   * Spends `amount` micro-credits of cash. Pass the `quote` that the viewer was shown: the spend then charges nothing
   * if the price has changed, or if any click, tab or device has bought from that quote already.
   *
   * After a rejection with the code `timeout`, the spend stays in the wallet and takes effect at most once; `spend`
   * rejects with `spend_pending` until `resumeSpend` has its outcome.
   */
  spend(purpose: Order["purpose"], amount: number, quote?: Quote): Promise<Spent> {
    return this.#account.spend(purpose, amount, quote);
  }

  /** Completes a spend whose outcome is unknown, or returns null if there is none. Each session begins with this. */
  resumeSpend(): Promise<Spent | null> {
    return this.#account.resumeSpend();
  }

  /** Applies and stores an entitlement, such as one bought on another device, unless the current one lasts longer. */
  setEntitlement(entitlement: Entitlement): Promise<void> {
    return this.#account.setEntitlement(entitlement);
  }

  /**
   * Stops buying chunks, and resolves after uploading for up to 55 s more, which spreads the exits of an audience.
   * Call it when the viewer has finished and the player has stopped loading, and destroy the player afterwards.
   * It resolves at once if uploading is or becomes off, if playback resumes, or on `close`. It never rejects.
   */
  async linger(): Promise<void> {
    await this.#session?.linger();
  }

  /**
   * Pays for the chunks in transit, redeems the earnings and frees the cache, unless a `Seeder` takes over.
   * If the next title has been attached to a player by the end of the current task, this is {@link handOver}.
   * The page keeps the connection for its next title. It never rejects.
   */
  close(): Promise<void> {
    return (this.#closing ??= this.#stopSession());
  }

  /**
   * Closes this title for one that starts within 30 s, and takes over its pairs. Call it before the player is destroyed.
   * The cache serves its existing downloaders until they have moved on too, within the settings of the next title, and
   * the final `statistics` follow then. It never rejects.
   */
  handOver(): Promise<void> {
    this.#succession?.requestHandOver();
    return this.close();
  }

  #getCoreSettings(): CoreSettings {
    return convertSettings({ ...this.#settings, originOnly: this.#settings.originOnly || this.#isOriginOnly });
  }

  async #getSession(): Promise<CoreSession> {
    this.#checkOpen();
    const session = await (this.#sessionStarting ?? this.#trackStart(this.#startSession()));
    this.#checkOpen();
    return session;
  }

  #trackStart(starting: Promise<CoreSession>): Promise<CoreSession> {
    starting.catch(() => {
      if (this.#sessionStarting === starting) this.#sessionStarting = undefined;
    });
    return (this.#sessionStarting = starting);
  }

  /** Pending reads hold chunks of the earlier manifest, whose indexes would name other bytes in a new session. */
  #leaveSwarm(): void {
    this.#isOriginOnly = true;
    this.#cache.close();
    this.updateSettings({});
  }

  /** Replaces the session, which serves one manifest. */
  #restartSession(): void {
    const previous = this.#sessionStarting;
    if (!previous || this.#lifetime.signal.aborted) return;
    this.#session = undefined;
    this.#loader.meter.setSession(undefined);
    this.#cache.reset();
    this.#account.stop();
    const restart = async () => {
      void (await previous.catch(() => undefined))?.close();
      return this.#startSession();
    };
    this.#backgroundStart = this.#trackStart(restart()).catch((error: unknown) => this.#reportError(error));
  }

  /** Starting the module occupies the page's thread, so it follows the first frame (journal/decisions/browser-startup.md). */
  #startInBackground(): Promise<unknown> {
    if (this.#isStartDeferred && this.#loader.manifest)
      [this.#backgroundStart, this.#isStartDeferred] = [undefined, false];
    return (this.#backgroundStart ??= this.#getSession().catch((error: unknown) => {
      this.#isStartDeferred = error instanceof ManifestUnavailableError;
      this.#reportError(error);
    }));
  }

  /** Starts the module unless its download could take the bandwidth that the buffer needs. */
  #startIfBuffered(): Promise<unknown> | undefined {
    const { meter, timeline } = this.#loader;
    const downloadSeconds = (meter.estimateDurationMs(MODULE_BYTES) ?? 0) / 1000;
    const hasReserve = timeline.bufferSeconds >= Math.max(BUFFER_FLOOR_SECONDS, 2 * downloadSeconds);
    // A player that is stuck below the floor, as with a failing CDN, must still report its stalls.
    const isOverdue = performance.now() - this.#createdAtMs > MODULE_DELAY_MS && downloadSeconds <= 1;
    return isCoreLoaded() || hasReserve || isOverdue ? this.#startInBackground() : this.#backgroundStart;
  }

  #checkOpen(): void {
    if (this.#lifetime.signal.aborted) throw new ChunkpayError("closed", "this Chunkpay is closed");
  }

  async #startSession(): Promise<CoreSession> {
    const { signal } = this.#lifetime;
    this.#checkOpen();
    // `close` waits for this function, and a download may hang.
    const closing = new Promise<void>((resolve) => signal.addEventListener("abort", () => resolve()));
    await Promise.race([Promise.all([this.#loader.loadManifest(), loadCore(this.#options.wasmUrl)]), closing]);
    const { manifest } = this.#loader;
    if (signal.aborted || !manifest) throw new ChunkpayError("closed", "this Chunkpay is closed");
    const session = await this.#account.openSession({
      title: this.#options.title,
      publisherKeys: this.#publisherKeys,
      readManifestFile: (path) => manifest.readFile(path),
      settings: convertSettings(this.#settings),
      swarm: this.#swarm,
    });
    const isReplaced = () => manifest !== this.#loader.manifest && !this.#isOriginOnly;
    if (isReplaced()) return session;
    // Without the playhead, the peer would take the chunks after the retained ones for urgent.
    this.#sendPlayhead(session);
    await this.#cache.start(session);
    if (this.#lifetime.signal.aborted || isReplaced()) return session;
    this.#session = session;
    this.#succession?.stopWaiting();
    this.#loader.meter.setSession(session);
    this.updateSettings({});
    this.#account.start(session);
    return session;
  }

  async #stopSession(): Promise<void> {
    this.#lifetime.abort();
    clearInterval(this.#timer);
    this.#reloader.close();
    this.#succession?.stopWaiting();
    this.#reportPlayback();
    this.#session = this.#player = undefined;
    this.#loader.meter.setSession(undefined);
    this.#cache.close();
    const handover = (this.#handover = this.#handOverConnection());
    const { finalStatus } = await handover;
    if (finalStatus) this.#recordStatus(await finalStatus);
  }

  /** Begins to close the session. The next title does not wait for its redemptions, which an outage delays. */
  async #handOverConnection(): Promise<{ finalStatus?: Promise<CoreStatus> }> {
    // A failed start has been reported, and leaves nothing to close.
    const session = await this.#sessionStarting?.catch(() => undefined);
    this.#runInBackground(session?.addOriginBytes(this.#loader.meter.takeByteCount()));
    const isKept = session && !(await this.#account.hasPendingSpend()) && (await session.keepServing());
    const handedOver = session && !isKept ? await this.#succession?.handOver(session) : undefined;
    this.#handover = undefined;
    if (handedOver) {
      this.#runInBackground(handedOver.closing.then((status) => this.#recordStatus(status)));
      this.#account.close();
      return {};
    }
    const finalStatus = isKept ? session.getStatistics() : session?.close();
    if (isKept) void session.close().then(() => this.#account.close());
    else this.#account.close();
    return { finalStatus };
  }

  #followMedia(): void {
    const { signal } = this.#lifetime;
    const media = this.#player?.getMedia();
    if (media && media !== this.#monitor?.media) {
      this.#loader.timeline.media = media;
      this.#monitor = new PlaybackMonitor(media, this.#loader.timeline, this.#player?.platform, signal);
      addListener(media, "loadeddata", () => void this.#startIfBuffered(), signal);
      // Unlike a timer, these events are not throttled in a background tab.
      for (const type of ["timeupdate", "seeking"]) addListener(media, type, () => this.#sendPlayhead(), signal);
    }
    this.#sendPlayhead();
  }

  #sendPlayhead(session = this.#session): void {
    const seconds = this.#loader.timeline.playheadSeconds;
    if (seconds !== undefined && !this.#reloader.isReloading) this.#runInBackground(session?.setPlayhead(seconds));
  }

  /** Returns whether a reload is in progress. */
  #reloadIfDue(): boolean {
    const { premium } = this.#loader;
    const startReload = this.#player && premium.isReloadDue && this.#reloader.prepareReload(this.#player);
    if (startReload) {
      premium.startReload();
      startReload();
    }
    return this.#reloader.isReloading;
  }

  #runTick(): void {
    this.#followMedia();
    this.#reloadIfDue();
    if (this.#loader.entitlement.takeDueCheck()) this.#account.refreshEntitlement();
    const [session, { meter, timeline }] = [this.#session, this.#loader];
    if (!session) {
      // A page may create the next title early. That one waits for the connection of the current title.
      if (!this.#player && this.#options.swarm && Connection.isInUse(this.#options.swarm)) return;
      if (this.#loader.activity.isSatisfied) void this.#startInBackground();
      else if (timeline.bufferSeconds > 0) void this.#startIfBuffered();
      return;
    }
    this.#runInBackground(session.addOriginBytes(meter.takeByteCount()));
    this.#runInBackground(this.#succession?.prepareNextTitle(session));
    this.#reportPlayback();
    this.#runInBackground(session.getStatistics().then((status) => this.#recordStatus(status)));
  }

  #reportPlayback(): void {
    if (this.#session && this.#monitor) this.#runInBackground(this.#session.reportPlayback(this.#monitor.takeReport()));
  }

  #recordStatus(status: CoreStatus): void {
    const { statistics, balance } = status;
    this.#emit("statistics", statistics);
    if (balance) this.#account.recordLastBalance(balance);
    if (statistics.connected && this.#swarm) this.#account.checkClock(this.#swarm);
  }

  #runInBackground(work: Promise<unknown> | undefined): void {
    work?.catch((error: unknown) => this.#reportError(error));
  }

  #reportError(error: unknown): void {
    if (this.#lifetime.signal.aborted) return;
    const converted = convertError(error);
    // An announcement may reach the gateway just after the expiry, which is no error.
    if (converted.code === "not_entitled" && this.#loader.entitlement.remainingMs <= EXPIRY_MARGIN_MS) return;
    this.#emit("error", converted);
    // The operator may have retired the key that signed the entitlement, or the device's clock may be slow.
    if (["origin_forbidden", "unknown_key"].includes(converted.code) && this.entitlement) this.#account.handleRefusal();
  }

  /** Listeners run in a microtask, so never inside a call from the WebAssembly module. */
  #emit<Type extends keyof Events>(type: Type, detail: Events[Type]): void {
    void Promise.resolve().then(() => this.#events.dispatchEvent(new CustomEvent(type, { detail })));
  }
}
