// A player asks for URLs, and the manifest lists paths. This module maps the first to the second, and never the reverse.

/** A URL directory that holds the manifest's directory `pathPrefix`. */
interface Base {
  host: string;
  /** The decoded segments of the URL's path. */
  segments: string[];
  /** Empty, or ends with "/". */
  pathPrefix: string;
}

/** The directories in which the title's files are known to be. */
export class TitleLocations {
  readonly #bases: Base[] = [];
  /** The hosts that signed playlists or the page name. Those of the title are among the bases as well. */
  readonly #namedHosts: Set<string>;
  /** The hosts that the page or the manifest names as the title's, and those to which they redirect. */
  readonly #trustedHosts = new Set<string>();

  constructor(
    titleUrl: URL,
    advertHosts: string[],
    private readonly mapUrl: ((url: URL) => string | undefined) | undefined,
  ) {
    this.#namedHosts = new Set(advertHosts);
    this.addBase(titleUrl);
  }

  /** Adds the directory of `url` as a location of the title. */
  addBase(url: URL): void {
    this.addFile(url, "");
    this.trustHost(url);
  }

  trustHost(url: URL): void {
    this.#trustedHosts.add(url.host);
  }

  /** Records that the playlist `path` is at `url`, so that its relative URIs are recognized, even after a redirect. */
  addFile(url: URL, path: string): void {
    const [segments, directories] = [decodeSegments(url).slice(0, -1), path.split("/").slice(0, -1)];
    for (let depth = directories.length; depth >= 0; depth--, segments.pop()) {
      const pathPrefix = [...directories.slice(0, depth), ""].join("/");
      const base = { host: url.host, segments: [...segments], pathPrefix };
      if (!this.#bases.some((other) => JSON.stringify(other) === JSON.stringify(base))) this.#bases.push(base);
    }
    this.#bases.sort((left, right) => right.segments.length - left.segments.length);
  }

  /** Records the hosts in a signed playlist. One that is not a base serves something else, such as adverts. */
  addNamedHosts(playlistText: string): void {
    // A steering server may clone the title to its own host.
    const text = playlistText.replace(/#EXT-X-CONTENT-STEERING:.*|ContentSteering[^>]*>[^<]*/g, "");
    for (const match of text.match(/\/\/[\w.:-]+/g) ?? []) this.#namedHosts.add(match.slice(2).toLowerCase());
  }

  /** Returns the paths that `url` may have in the manifest, the most specific first. */
  listPaths(url: URL): string[] {
    if (!isHttp(url)) return [];
    const mappedPath = this.mapUrl?.(url);
    if (mappedPath !== undefined) return [mappedPath.replace(/\/+/g, "/")];
    const segments = decodeSegments(url);
    // Content steering moves the title to hosts that nobody has named, and keeps the path.
    const isBase = (base: Base) =>
      (base.host === url.host || !this.#namedHosts.has(url.host)) &&
      base.segments.every((segment, index) => segment === segments[index]);
    const paths = this.#bases
      .filter(isBase)
      .map((base) => base.pathPrefix + segments.slice(base.segments.length).join("/"));
    return [...new Set(paths)];
  }

  /** Whether the host of `url` is known to serve the title. */
  isTitleHost(url: URL): boolean {
    return this.#bases.some((base) => base.host === url.host) || this.mapUrl?.(url) !== undefined;
  }

  /** Whether `url` may receive the page's CDN credentials. Any host that a steering manifest names can serve the title. */
  isTrusted(url: URL): boolean {
    return this.#trustedHosts.has(url.host) || this.mapUrl?.(url) !== undefined;
  }
}

/** Returns every path with which `url` ends, the longest first. */
export function listSuffixes(url: URL): string[] {
  return isHttp(url) ? decodeSegments(url).map((_, index, segments) => segments.slice(index).join("/")) : [];
}

/** Returns what identifies the file at `url`, whatever its signature and escapes are. */
export function formatLocation(url: URL): string {
  return isHttp(url) ? `//${url.host}/${decodeSegments(url).join("/")}` : url.href;
}

export function isHttp({ protocol }: URL): boolean {
  return protocol === "http:" || protocol === "https:";
}

/** Like `publish`, it reads consecutive slashes as one. */
function decodeSegments({ pathname }: URL): string[] {
  const decodeSegment = (segment: string) => {
    try {
      return decodeURIComponent(segment);
    } catch {
      return segment; // A CDN's token may hold a "%" that is not an escape.
    }
  };
  return pathname.split(/\/+/).slice(1).map(decodeSegment);
}
