// The player-neutral core of loading (journal/decisions/player-loading.md). Whatever comes from the origin is loaded by the
// player's own loader, in response to the player's own request, so that URLs, retries, timeouts and errors are its own.
import { PlayerActivity } from "./activity.js";
import { AdvertUrls } from "./adverts.js";
import type { PeerCache } from "./cache.js";
import { Cdn } from "./cdn.js";
import type { Bytes } from "./crypto.js";
import { EntitlementHolder, EXPIRY_MARGIN_MS } from "./entitlement.js";
import { convertError, describeUri, ManifestUnavailableError, OriginError } from "./errors.js";
import { filterResponse } from "./interstitials.js";
import { listSuffixes, TitleLocations } from "./locations.js";
import { decodeText, getDirectory, type Manifest, verifyFile } from "./manifest.js";
import { OriginMeter } from "./meter.js";
import {
  type ByteRange,
  type HttpResponse,
  isSuccess,
  parseRange,
  type PlayerRequest,
  type PlayerResponse,
} from "./player.js";
import { PremiumFilter } from "./premium/filter.js";
import { Publication } from "./publication.js";
import { checkAdvertRange, checkRewrittenRange } from "./ranges.js";
import { type Chunks, SegmentAssembler, type SendRequest } from "./segment.js";
import { StitchedKeys } from "./stitched-keys.js";
import { Timeline } from "./timeline.js";
import { ChunkpayError, type Options } from "./types.js";

const WHOLE_FILE = { start: 0, end: Infinity };
const MANIFEST_OUTAGE_RETRY_DELAY_MS = 1000;
/** The longest that a request waits for the refresh of the browser's cache or of the manifest, or for a reload. */
const REFRESH_TIMEOUT_MS = 5000;
const ENTITLEMENT_CHECK_TIMEOUT_MS = 2000;
/** A cached segment waits for a probe of the origin for at most PROBE_TIMEOUT_MS, and leaves this buffer. */
const PROBE_RESERVE_SECONDS = 6;
const PROBE_TIMEOUT_MS = 3000;
/** Matches a line of an HLS playlist that is a relative path. */
const RELATIVE_URI_PATTERN = /^[^#\s/<][^:?\n]*(\?|$)/m;
/** The status that a player gets for each code. Players retry after 502, which every other code becomes. */
const STATUSES_BY_CODE: Partial<Record<string, number>> = { not_listed: 404 };

/** The buffers that any loader of the page has returned. A player's previous title may still have some in transit. */
const verifiedBuffers = new WeakSet();

export function isVerifiedBuffer(data: unknown): boolean {
  return verifiedBuffers.has(ArrayBuffer.isView(data) ? data.buffer : (data as object));
}

/** What a {@link TitleLoader} needs from its owner. */
export interface LoaderHost {
  readonly cache: PeerCache;
  /** Aborts when the owner closes. */
  readonly signal: AbortSignal;
  /** A later publication has replaced the manifest. `hasSegment` is false if the player has yet to ask for a segment. */
  handleManifestChange(hasSegment: boolean): void;
  /** Applies the stored entitlement, unless it has ended by a gateway's clock. It never rejects. */
  checkStoredEntitlement(): Promise<void>;
  handlePlayheadChange(): void;
  /** Reloads the player if its top playlist is outdated, and returns whether a reload is in progress. */
  reloadIfDue(): boolean;
  reportError(error: unknown): void;
}

export class TitleLoader {
  readonly cdn: Cdn;
  readonly entitlement: EntitlementHolder;
  readonly activity = new PlayerActivity();
  readonly meter = new OriginMeter();
  readonly timeline = new Timeline();
  readonly premium: PremiumFilter;

  readonly #host: LoaderHost;
  readonly #options: Options;
  readonly #publication: Publication;
  readonly #locations: TitleLocations;
  readonly #adverts = new AdvertUrls();
  readonly #assembler: SegmentAssembler;
  readonly #stitchedKeys: StitchedKeys;
  /** The latest refresh of the browser's cache. It never rejects. */
  #cacheRefreshing: Promise<unknown> | undefined;
  /** Whether the player has a playlist, from which all its other URLs follow. */
  #hasPlaylist = false;
  /** The text of the player's current top playlist, if that is the title's and has content steering. */
  #steeredPlaylist: string | undefined;

  constructor(host: LoaderHost, options: Options, publisherKeys: Bytes[]) {
    this.#host = host;
    this.#options = options;
    this.entitlement = new EntitlementHolder(options);
    this.cdn = new Cdn(options, this.entitlement, (url) => this.#locations.isTrusted(url));
    this.#publication = new Publication(this.cdn, options.title, publisherKeys, (manifest, isReplacement) =>
      this.#applyManifest(manifest, isReplacement),
    );
    const { advertHosts = [], mapUrl } = options.rewrittenPlaylists ?? {};
    this.#locations = new TitleLocations(this.cdn.titleUrl, advertHosts, mapUrl);
    this.premium = new PremiumFilter(this.entitlement, this.#locations, options.rewrittenPlaylists !== undefined);
    this.#stitchedKeys = new StitchedKeys(this.cdn, this.#locations, advertHosts);
    this.#assembler = new SegmentAssembler(host.cache);
  }

  get manifest(): Manifest | undefined {
    return this.#publication.manifest;
  }

  loadManifest(): Promise<Manifest> {
    return this.#publication.loadManifest();
  }

  async #applyManifest(manifest: Manifest, isReplacement: boolean): Promise<void> {
    for (const base of manifest.baseUrls) this.#locations.addBase(new URL(base, this.cdn.titleUrl));
    if (isReplacement) this.#host.handleManifestChange(this.#publication.hasSegment);
    await this.premium.applyManifest(manifest).catch((error: unknown) => this.#host.reportError(error));
  }

  /** It never rejects: a failure is a response with its status, as from the origin. */
  async load(playerRequest: PlayerRequest): Promise<PlayerResponse> {
    const startedAt = performance.now();
    const sent = new Set<HttpResponse>();
    const request: PlayerRequest = {
      ...playerRequest,
      url: new URL(playerRequest.url, document.baseURI).href,
      send: async (request) => {
        if (playerRequest.signal.aborted) throw new OriginError(request.url, 0);
        const response = await playerRequest.send(request, this.meter.share);
        sent.add(response);
        return response;
      },
    };
    const token = this.entitlement.current?.token;
    let response: HttpResponse;
    const finishRequest = this.activity.startRequest(request.kind === "segment", this.timeline.bufferSeconds);
    try {
      // Unless playlists are rewritten, only a signed one or the page can have named an interstitial.
      if (request.isInterstitial && !this.#options.rewrittenPlaylists) response = await this.#send(request);
      else response = await (request.kind === "playlist" ? this.#loadPlaylist(request) : this.#loadSegment(request));
      if ([401, 403].includes(response.status)) await this.#leavePremium(request, response, token);
      if (!isSuccess(response) && !request.signal.aborted)
        this.#host.reportError(new OriginError(request.url, response.status));
    } catch (cause) {
      const error = convertError(cause);
      if (!request.signal.aborted) this.#host.reportError(error);
      const status = error instanceof OriginError ? error.status : (STATUSES_BY_CODE[error.code] ?? 502);
      response = { status, url: request.url, data: new ArrayBuffer(0) };
    }
    finishRequest();
    verifiedBuffers.add(response.data);
    const durationMs = this.meter.estimateDurationMs(response.data.byteLength) ?? performance.now() - startedAt;
    const original = sent.has(response) ? response : undefined;
    return { ...response, original, durationMs: Math.max(durationMs, 1), originShare: this.meter.share };
  }

  /**
   * If the CDN has refused a premium file, this reloads the player without premium renditions. It then withholds the
   * refusal until the player abandons the request, since some players stop for good at a refusal.
   */
  async #leavePremium(request: PlayerRequest, { status }: HttpResponse, token: string | undefined): Promise<void> {
    const [path] = this.#locations.listPaths(new URL(request.url));
    if (path === undefined || request.signal.aborted || !(await this.manifest?.mayPremiumNeed(path))) return;
    this.premium.recordRefusal(token);
    if (!this.#host.reloadIfDue()) return;
    // The expiry of an entitlement is no error.
    if (this.entitlement.current) this.#host.reportError(new OriginError(request.url, status));
    if (!(request.signal.aborted as boolean))
      await waitForRefresh(new Promise((resolve) => request.signal.addEventListener("abort", resolve)));
  }

  /** Runs `verify` until the manifest is available. A player does not know of its files, so their outage must not use up its retries. */
  async #retryDuringOutage<Result>({ signal }: PlayerRequest, verify: () => Promise<Result>): Promise<Result> {
    for (;;) {
      try {
        return await verify();
      } catch (error) {
        if (!(error instanceof ManifestUnavailableError) || signal.aborted || this.#host.signal.aborted) throw error;
        this.#host.reportError(error);
        await new Promise((resolve) => setTimeout(resolve, MANIFEST_OUTAGE_RETRY_DELAY_MS));
      }
    }
  }

  #send(request: PlayerRequest, isPremium = false, headers = request.headers): Promise<HttpResponse> {
    const httpRequest = { url: request.url, headers, withCredentials: request.withCredentials };
    const isForCdn = isPremium || this.#locations.isTitleHost(new URL(request.url));
    const mayBeGuarded = () =>
      this.#retryDuringOutage(request, async () => {
        const manifest = await this.loadManifest();
        return manifest.mayPremiumNeed(this.#locations.listPaths(new URL(request.url))[0] ?? "");
      });
    return isForCdn ? this.cdn.send(request, httpRequest, isPremium, mayBeGuarded) : request.send(httpRequest);
  }

  /** After a new publication, a cache may hold the old playlist or manifest. Some players never repeat a first playlist. */
  async #loadPlaylist(request: PlayerRequest): Promise<HttpResponse> {
    const reloaded = this.premium.deliverAgain(new URL(request.url));
    if (reloaded) return reloaded;
    try {
      return await this.#loadPlaylistOnce(request);
    } catch (error) {
      const { code } = convertError(error);
      if (code === "not_listed" && !this.#hasPlaylist) void this.#publication.refreshManifest();
      else if (code !== "integrity") throw error;
      await waitForRefresh(this.#cacheRefreshing);
      return this.#loadPlaylistOnce(request);
    }
  }

  async #loadPlaylistOnce(request: PlayerRequest): Promise<HttpResponse> {
    const url = new URL(request.url);
    const [path] = this.#locations.listPaths(url);
    // The player asks for a segment next, so this saves it a round trip.
    if (path !== undefined) this.manifest?.prefetchTrack(path);
    if (request.isRendition === false) this.#steeredPlaylist = undefined;
    const response = await this.#send(request);
    if (!isSuccess(response)) return response;
    const manifest = await this.#retryDuringOutage(request, async () => {
      for (;;) {
        const manifest = await this.loadManifest();
        if (!this.#options.rewrittenPlaylists) await this.#verifyPlaylist(request, response);
        // The failure of a concurrent request may have replaced it.
        if (manifest === this.manifest) return manifest;
      }
    });
    const checked = await this.#restrictStitchedPlaylist(request, manifest, response);
    // Without the wait, a viewer with an entitlement would start with a reload.
    if (!this.#hasPlaylist && manifest.hasPremiumTrack)
      await waitForRefresh(this.#host.checkStoredEntitlement(), ENTITLEMENT_CHECK_TIMEOUT_MS);
    const isTop = await this.#retryDuringOutage(request, () => this.premium.addPlaylist(manifest, url, checked));
    this.#hasPlaylist = true;
    return (isTop && this.premium.deliver(checked)) || checked;
  }

  async #restrictStitchedPlaylist(
    request: PlayerRequest,
    manifest: Manifest,
    response: HttpResponse,
  ): Promise<HttpResponse> {
    const advertHosts = this.#options.rewrittenPlaylists?.advertHosts;
    if (!advertHosts) return response;
    const filtered = filterResponse(response, advertHosts, (error) => this.#host.reportError(error));
    return this.#retryDuringOutage(request, () => this.#stitchedKeys.replaceKeys(manifest, filtered));
  }

  async #verifyPlaylist(request: PlayerRequest, response: HttpResponse): Promise<void> {
    const url = new URL(request.url);
    const text = decodeText(response.data);
    // The page may open the title on any of its CDNs, and a steering manifest may replace a rendition's whole URI.
    const isSteered = request.isRendition && this.#steeredPlaylist?.includes(`//${url.host}${url.pathname}`) === false;
    const mayBeNewLocation = isSteered || !this.#hasPlaylist;
    const listed = await this.#findChunks(this.#locations.listPaths(url), WHOLE_FILE);
    if (!listed && request.isRendition !== false && this.#adverts.has(url)) {
      this.#adverts.addAdvertPlaylist(text, url, new URL(response.url));
      return;
    }
    const chunks = listed ?? (await this.#findChunks(listSuffixes(url), WHOLE_FILE));
    if (!chunks) throw this.#createUnlistedError(url);
    await this.#watchIntegrity(request, verifyFile(chunks, new Uint8Array(response.data)));
    this.#publication.requireChunks(chunks);
    const responseUrl = new URL(response.url);
    if (RELATIVE_URI_PATTERN.test(text)) this.#checkRedirect(responseUrl, chunks[0].path);
    const titleUrls = (this.manifest?.baseUrls ?? []).map((base) => new URL(base, responseUrl));
    this.#adverts.addSignedPlaylist(text, responseUrl, titleUrls);
    // Any other directory may hold another title with an equal playlist, whose segments must not come from the cache.
    if (!listed && !mayBeNewLocation) return;
    if (!this.#hasPlaylist) this.#locations.trustHost(url);
    if (this.#locations.isTrusted(url)) this.#locations.trustHost(responseUrl);
    for (const location of [url, responseUrl]) this.#locations.addFile(location, chunks[0].path);
    this.#locations.addNamedHosts(text);
    if (text.includes("#EXT-X-CONTENT-STEERING:")) this.#steeredPlaylist = text;
  }

  /** In the directory of another rendition, the relative URIs of the playlist `path` would name that one's segments. */
  #checkRedirect(responseUrl: URL, path: string): void {
    const directory = getDirectory(this.#locations.listPaths(responseUrl)[0] ?? path);
    if (directory !== getDirectory(path) && this.manifest?.hasPlaylistIn(directory))
      throw new ChunkpayError("integrity", `${path} was loaded from the directory "${directory}" of another rendition`);
  }

  async #loadSegment(request: PlayerRequest): Promise<HttpResponse> {
    const url = new URL(request.url);
    const paths = this.#locations.listPaths(url);
    const isPremium = await (this.entitlement.current && this.manifest?.hasPremiumFile(paths).catch(() => false));
    const sendNow: SendRequest = (headers) => {
      const sending = this.#send(request, isPremium, headers);
      return paths.length > 0 ? this.meter.measure(sending) : sending;
    };
    // The first segments cannot come from the cache, so their requests overlap that for the manifest's page.
    const isEarly = !this.#host.cache.hasSession && this.timeline.bufferSeconds === 0 && !parseRange(request);
    const early = isEarly && paths.length > 0 ? sendNow() : undefined;
    early?.catch(() => undefined);
    const send: SendRequest = (headers) => (!headers && early) || sendNow(headers);

    const verified = await this.#retryDuringOutage(request, async () => {
      for (;;) {
        // The manifest may add locations.
        await this.loadManifest();
        this.#publication.hasSegment = true;
        const { manifest } = this;
        const verifying = this.#verifySegment(request, send);
        await verifying.catch(async (error: unknown) => {
          const { code } = convertError(error);
          // A stitched playlist is not verified, so it may be of a later publication than the manifest.
          const mayBeLater = code === "integrity" || (code === "not_listed" && this.#options.rewrittenPlaylists);
          if (!mayBeLater || request.signal.aborted) return;
          await waitForRefresh(this.#publication.refreshManifest());
          // `load` reports nothing for a request that the player has abandoned during this wait.
          if ((request.signal.aborted as boolean) && manifest === this.manifest) this.#host.reportError(error);
        });
        if (manifest === this.manifest) return verifying;
      }
    });
    if (verified) return verified;
    return this.#options.rewrittenPlaylists ? checkAdvertRange(request, await send()) : send();
  }

  /** Returns undefined for a segment of an advert. */
  async #verifySegment(request: PlayerRequest, send: SendRequest): Promise<HttpResponse | undefined> {
    const [url, range] = [new URL(request.url), parseRange(request) ?? WHOLE_FILE];
    const chunks = await this.#findChunks(this.#locations.listPaths(url), range);
    if (chunks) return this.#readChunks(request, chunks, send);
    const { rewrittenPlaylists } = this.#options;
    if (rewrittenPlaylists ? rewrittenPlaylists.advertHosts.includes(url.host) : this.#adverts.has(url))
      return undefined;
    // A steering manifest or a hook of the page may move a file anywhere. Its name alone does not show that it is of
    // this title, so only the origin's bytes can.
    const moved = rewrittenPlaylists ? undefined : await this.#findChunks(listSuffixes(url), range);
    if (!moved) throw this.#createUnlistedError(url, request.headers.Range);
    return this.#assembleSegment(request, moved, [], send);
  }

  async #assembleSegment(
    request: PlayerRequest,
    chunks: Chunks,
    parts: (Bytes | undefined)[],
    send: SendRequest,
  ): Promise<HttpResponse> {
    const response = await this.#watchIntegrity(request, this.#assembler.assemble(request, chunks, parts, send));
    if (isSuccess(response) && chunks[0].track.kind === "auxiliary") this.#publication.requireChunks(chunks);
    return response;
  }

  async #readChunks(request: PlayerRequest, chunks: Chunks, send: SendRequest): Promise<HttpResponse> {
    const getSlackSeconds = this.timeline.recordRequest(chunks[0], request.startSeconds);
    this.#host.handlePlayheadChange();
    // Init sections and indexes come only from the origin.
    const canWait = chunks[0].track.kind !== "auxiliary";
    // The origin must still accept the entitlement after the wait.
    const getLimitSeconds = () =>
      !canWait
        ? 0
        : chunks[0].track.isPremium && this.entitlement.current
          ? (this.entitlement.remainingMs - EXPIRY_MARGIN_MS) / 1000
          : Infinity;
    const parts = await this.#host.cache.read(
      chunks,
      () => Math.min(getSlackSeconds(), getLimitSeconds()),
      request.signal,
    );
    if (chunks.every((_, index) => parts[index])) await this.#probeOrigin(request, chunks, parts, send);
    const response = await this.#assembleSegment(request, chunks, parts, send);
    if (!this.#options.rewrittenPlaylists) return response;
    return checkRewrittenRange(await this.loadManifest(), chunks[0], request, response);
  }

  /**
   * Loads the first of the cached `parts` again, if the peer needs a sample of the origin's bandwidth. Only the player's
   * own request can do that, so its response waits for the probe, but not for long and whatever the outcome.
   */
  async #probeOrigin(
    request: PlayerRequest,
    chunks: Chunks,
    parts: (Bytes | undefined)[],
    send: SendRequest,
  ): Promise<void> {
    const timeoutMs = Math.min(1000 * (this.timeline.bufferSeconds - PROBE_RESERVE_SECONDS), PROBE_TIMEOUT_MS);
    if (timeoutMs <= 0) return;
    const end = chunks[0].offset + (await this.meter.planProbe(chunks[0].track.index));
    if (end === chunks[0].offset) return;
    const keptParts = chunks.map(({ offset }, index) => (offset < end ? undefined : parts[index]));
    const probing = this.#assembler.assemble(request, chunks, keptParts, send).catch(() => undefined);
    await waitForRefresh(probing, timeoutMs);
  }

  /** Returns the chunks of `range` in the first of `paths` that the manifest lists. */
  async #findChunks(paths: string[], range: ByteRange): Promise<Chunks | undefined> {
    const manifest = await this.loadManifest();
    for (const path of paths) {
      const [first, ...rest] = await manifest.findChunks(path, range);
      if (first) return [first, ...rest];
    }
    return undefined;
  }

  /** After a mismatch, the browser's cache may hold damaged bytes, or a manifest from before a new publication. */
  async #watchIntegrity<Result>(request: PlayerRequest, verification: Promise<Result>): Promise<Result> {
    try {
      return await verification;
    } catch (error) {
      if (error instanceof ChunkpayError && error.code === "integrity") {
        const refreshing = this.cdn.refreshCache(request).catch(() => undefined);
        this.#cacheRefreshing = Promise.all([refreshing, this.#publication.refreshManifest()]);
      }
      throw error;
    }
  }

  #createUnlistedError({ href }: URL, range?: string): ChunkpayError {
    const name = `${describeUri(href)}${range ? ` with ${range}` : ""}`;
    return new ChunkpayError("not_listed", `${name} is not listed in the manifest of title ${this.#options.title}`);
  }
}

function waitForRefresh(refreshing: Promise<unknown> | undefined, timeoutMs = REFRESH_TIMEOUT_MS): Promise<unknown> {
  return Promise.race([refreshing, new Promise((resolve) => setTimeout(resolve, timeoutMs))]);
}
