// A player chooses renditions by rules that an adapter cannot foresee. So a viewer without an entitlement gets a top
// playlist that lacks the premium ones, and the player loads it again when that changes.
import { type EntitlementHolder, EXPIRY_MARGIN_MS } from "../entitlement.js";
import { formatLocation, type TitleLocations } from "../locations.js";
import { decodeText, type Manifest } from "../manifest.js";
import type { HttpResponse } from "../player.js";
import type { LockedRendition } from "../types.js";
import { type FreeHlsPlaylist, removePremiumVariants } from "./hls.js";
import { type PremiumCheck, removePremiumRepresentations, sampleSegmentUrls } from "./mpd.js";

/** The player's top playlist or MPD. */
interface TopPlaylist {
  /** The URL that the player has requested. */
  url: URL;
  response: HttpResponse;
  text: string;
  free: FreeHlsPlaylist;
  /** The text that the player has, or undefined while it reloads. */
  deliveredText?: string;
}

export class PremiumFilter {
  #top: TopPlaylist | undefined;
  /** The token of an entitlement that the CDN has refused, although it lasts by the page's clock. */
  #refusedToken: string | undefined;

  constructor(
    private readonly entitlement: EntitlementHolder,
    private readonly locations: TitleLocations,
    private readonly isStitched: boolean,
  ) {}

  /** The renditions that the player's playlist lacks. One that is in several periods or variants is listed once. */
  get lockedRenditions(): LockedRendition[] {
    const removed = (this.#isLocked && this.#top?.free.removed) || [];
    const keys = removed.map(({ type, height, language, bitsPerSecond }) =>
      [type, height, language, bitsPerSecond].join(),
    );
    return removed.filter((_, index) => keys.indexOf(keys[index] ?? "") === index);
  }

  /** Whether the player has another top playlist than the entitlement calls for. */
  get isReloadDue(): boolean {
    const top = this.#top;
    return top?.deliveredText !== undefined && top.deliveredText !== this.#selectText(top);
  }

  get #isLocked(): boolean {
    const { current, remainingMs } = this.entitlement;
    return remainingMs <= EXPIRY_MARGIN_MS || current?.token === this.#refusedToken;
  }

  /** Whether a variant with the audio groups `groups` needs the entitlement for its audio. */
  hasOnlyPremiumAudio(groups: (string | undefined)[]): boolean {
    return groups.length > 0 && groups.every((group = "") => this.#top?.free.removedAudioGroups.includes(group));
  }

  isPremiumPlaylist(manifest: Manifest | undefined, url: URL): boolean {
    return this.locations.listPaths(url).some((path) => manifest?.isPremiumTrack(path));
  }

  /** Reads a playlist that has passed every check, and returns whether it is the top one, which `deliver` then returns. */
  async addPlaylist(manifest: Manifest, url: URL, response: HttpResponse): Promise<boolean> {
    if (this.#top && !manifest.hasPremiumTrack) return false;
    const text = decodeText(response.data);
    const free = await this.#filterText(manifest, url, response.url, text);
    // The playlist of a rendition or of an advert lists nothing that is premium.
    if (this.#top && free.text === text) return false;
    this.#top = { url, response, text, free };
    // The page has loaded the source again, perhaps with new credentials for the CDN.
    this.#refusedToken = undefined;
    return true;
  }

  /** Filters the top playlist again, since a later publication may have other premium renditions. */
  async applyManifest(manifest: Manifest): Promise<void> {
    const top = this.#top;
    if (top) top.free = await this.#filterText(manifest, top.url, top.response.url, top.text);
  }

  /** Returns the response that the player gets for the top playlist. It is `received` if that has the same text. */
  deliver(received?: HttpResponse): HttpResponse | undefined {
    const top = this.#top;
    if (!top) return undefined;
    top.deliveredText = this.#selectText(top);
    if (received && top.deliveredText === top.text) return received;
    return { ...top.response, data: new TextEncoder().encode(top.deliveredText).buffer };
  }

  /** Records that the player has begun to reload. */
  startReload(): void {
    if (this.#top) this.#top.deliveredText = undefined;
  }

  /** Answers the request of a reload from memory, since the signature in `url` may have expired, or its CDN failed. */
  deliverAgain(url: URL): HttpResponse | undefined {
    const top = this.#top;
    const isReload = top && top.deliveredText === undefined && formatLocation(url) === formatLocation(top.url);
    return isReload ? this.deliver() : undefined;
  }

  /** Locks the premium renditions until the viewer has another entitlement than that of `token`, or the page loads the source. */
  recordRefusal(token: string | undefined): void {
    if (token !== undefined) this.#refusedToken = token;
  }

  #selectText(top: TopPlaylist): string {
    return this.#isLocked ? top.free.text : (top.free.entitledText ?? top.text);
  }

  async #filterText(manifest: Manifest, url: URL, finalUrl: string, text: string): Promise<FreeHlsPlaylist> {
    if (!manifest.hasPremiumTrack) return { text, removed: [], removedAudioGroups: [] };
    if (/^\s*#EXTM3U/.test(text))
      return removePremiumVariants(text, finalUrl, (uri) => this.#isPremiumUri(manifest, uri, finalUrl));
    const hasPremiumName: PremiumCheck = ({ id }, periodNumber) =>
      this.locations
        .listPaths(url)
        .some((path) =>
          [id, `${id} period=${periodNumber}`].some((name) => manifest.isPremiumTrack(`${path}#${name}`)),
        );
    // The adverts of a stitcher reuse the title's IDs and renumber its periods, so there the files decide.
    const hasPremiumFile: PremiumCheck = (representation) => {
      const paths = parseUrls(() => sampleSegmentUrls(representation, finalUrl)).map((url) =>
        this.locations.listPaths(url),
      );
      return manifest.hasPremiumFile(([] as string[]).concat(...paths));
    };
    const free = await removePremiumRepresentations(text, this.isStitched ? hasPremiumFile : hasPremiumName);
    return { ...free, removedAudioGroups: [] };
  }

  #isPremiumUri(manifest: Manifest, uri: string, base: string): boolean {
    return parseUrls(() => [new URL(uri, base)]).some((url) => this.isPremiumPlaylist(manifest, url));
  }
}

/** Returns no URL if one is invalid, since no player can load that rendition either. */
function parseUrls(createUrls: () => URL[]): URL[] {
  try {
    return createUrls();
  } catch {
    return [];
  }
}
