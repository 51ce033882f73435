import type { Cdn } from "./cdn.js";
import type { Bytes } from "./crypto.js";
import { OriginError } from "./errors.js";
import { type Chunk, Manifest } from "./manifest.js";

/** The least time between two searches that find no later publication. */
const SEARCH_INTERVAL_MS = 500;

/** Chooses the title's manifest. A cache may hold that of an earlier publication, which a later one then replaces. */
export class Publication {
  /** Whether a segment has been looked up in the manifest. */
  hasSegment = false;

  #manifest: Manifest | undefined;
  /** The highest publication number that a manifest with its content has had. */
  #publicationNumber = 0;
  /** Undefined after a failure, so that the next caller tries again. */
  #loading: Promise<Manifest> | undefined;
  /** Whether the browser's cache may hold a manifest of an earlier publication. */
  #isStale = false;
  /** The latest search for a later publication after the first segment. It never rejects. */
  #replacing: Promise<unknown> | undefined;
  /** The chunks of the playlists, init sections and indexes by which the player reads the title's segments. */
  readonly #requiredChunks = new Set<Chunk>();

  /** `applyManifest` is called as soon as a manifest is the current one, and must not reject. */
  constructor(
    private readonly cdn: Cdn,
    private readonly title: string,
    private readonly publisherKeys: Bytes[],
    private readonly applyManifest: (manifest: Manifest, isReplacement: boolean) => Promise<void>,
  ) {}

  get manifest(): Manifest | undefined {
    return this.#manifest;
  }

  loadManifest(): Promise<Manifest> {
    return (this.#loading ??= this.#openManifest(this.#isStale).catch((error: unknown) => {
      this.#loading = undefined;
      this.#isStale ||= !(error instanceof OriginError);
      throw error;
    }));
  }

  /** Records `chunks`, which the player has received. A later publication is accepted only if it has them too. */
  requireChunks(chunks: Chunk[]): void {
    for (const chunk of chunks) this.#requiredChunks.add(chunk);
  }

  /**
   * Looks for a later publication, past the browser's cache. Before the first segment, the next `loadManifest` does so.
   * After it, the current manifest stays in use meanwhile, so that an outage of the manifest cannot stop playback.
   */
  async refreshManifest(): Promise<void> {
    if (!this.hasSegment) [this.#loading, this.#isStale] = [undefined, true];
    else await (this.#replacing ??= this.#searchManifest().catch(() => (this.#replacing = undefined)));
  }

  /** The CDN may still have the earlier manifest, so a later mismatch repeats a search that has found nothing. */
  async #searchManifest(): Promise<void> {
    const current = this.#manifest;
    if ((await this.#openManifest(true)) === current)
      setTimeout(() => (this.#replacing = undefined), SEARCH_INTERVAL_MS);
  }

  /** Reads a manifest, makes it the current one if that is possible, and returns the current one. */
  async #openManifest(isStale: boolean): Promise<Manifest> {
    const fetchFile = (path: string, isStale: boolean) => this.cdn.fetchManifestFile(path, isStale);
    const manifest = await Manifest.open(fetchFile, this.title, this.publisherKeys, isStale);
    // A stale edge of the CDN may answer with an earlier publication.
    const isLater = manifest.publicationNumber > this.#publicationNumber;
    if (this.#manifest?.hasSameContent(manifest)) {
      if (isLater) this.#publicationNumber = manifest.publicationNumber;
      return this.#manifest;
    }
    if (this.#manifest && this.hasSegment && !isLater) return this.#manifest;
    // The loop also covers the chunks that the player receives while it runs.
    for (const chunk of this.#requiredChunks)
      if (!(await manifest.hasChunk(chunk).catch(() => false)) && this.#manifest) return this.#manifest;
    const isReplacement = this.#manifest !== undefined;
    [this.#manifest, this.#publicationNumber] = [manifest, manifest.publicationNumber];
    if (this.hasSegment) this.#loading = Promise.resolve(manifest);
    await this.applyManifest(manifest, isReplacement);
    return manifest;
  }
}
