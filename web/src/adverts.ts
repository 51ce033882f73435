// The URLs outside the title that its playlists name. Only they reach a player unverified.
import { formatLocation } from "./locations.js";
import { parseXml } from "./xml.js";

/** The tags whose URI a player loads as a playlist or a segment. Interstitials have a player of their own. */
const HLS_URI_PATTERN =
  /^#EXT-X-(?:MAP|PART|PRELOAD-HINT|MEDIA|I-FRAME-STREAM-INF|IMAGE-STREAM-INF):(?:.*?,)?\s*URI="([^"]*)"/;
const TEMPLATE_ATTRIBUTES = ["media", "initialization", "index", "bitstreamSwitching"];
const URL_ATTRIBUTES = ["sourceURL", "media", "index"];
/** Replaces a template's numbers. A URL keeps it unescaped, in its host too. */
const NUMBER_PLACEHOLDER = "chunkpay-number";

/** What references are resolved against. */
interface Base {
  url: URL;
  /** Whether a signed playlist reaches `url` by relative paths alone, so that it is a file of the title. */
  isInTitle: boolean;
}

/** A playlist, an MPD or a remote element of an MPD. */
interface Playlist {
  text: string;
  bases: Base[];
  /** The locations under which its absolute URIs name files of the title. */
  titleLocations: string[];
}

export class AdvertUrls {
  /** Most titles have no advert, so playlists are parsed only when a URL is not in the manifest. */
  readonly #unparsed: Playlist[] = [];
  readonly #locations = new Set<string>();
  readonly #patterns = new Map<string, RegExp>();
  /** The bases of the references in each remote element, by its location. */
  readonly #remoteBases = new Map<string, Base[]>();
  readonly #variables = new Map<string, string>();

  /** Adds a verified playlist that was loaded from `url`. `titleUrls` are the directories of the title that it may name. */
  addSignedPlaylist(text: string, url: URL, titleUrls: URL[]): void {
    this.#unparsed.push({ text, bases: [{ url, isInTitle: true }], titleLocations: titleUrls.map(formatLocation) });
  }

  /** Adds the playlist of an advert that `has` accepted as `requestedUrl`, and that was loaded from `url`. */
  addAdvertPlaylist(text: string, requestedUrl: URL, url: URL): void {
    const urls = [url, ...(this.#remoteBases.get(formatLocation(requestedUrl)) ?? []).map((base) => base.url)];
    this.#unparsed.push({ text, bases: urls.map((url) => ({ url, isInTitle: false })), titleLocations: [] });
  }

  has(url: URL): boolean {
    for (const playlist of this.#unparsed.splice(0)) {
      if (/^\s*#EXTM3U/.test(playlist.text)) this.#parseHls(playlist);
      else this.#parseMpdElement(playlist, parseXml(playlist.text), playlist.bases, []);
    }
    const location = formatLocation(url);
    return this.#locations.has(location) || [...this.#patterns.values()].some((pattern) => pattern.test(location));
  }

  #parseHls(playlist: Playlist): void {
    for (const line of playlist.text.split(/[\r\n]+/).map((line) => line.trim())) {
      if (line.startsWith("#EXT-X-DEFINE:")) this.#defineVariable(line, playlist);
      const uri = line.startsWith("#") ? HLS_URI_PATTERN.exec(line)?.[1] : line;
      if (!uri) continue;
      const expanded = uri.replace(/\{\$([\w-]+)\}/g, (match, name: string) => this.#variables.get(name) ?? match);
      this.#addTargets(playlist, resolveReference(playlist.bases, expanded));
    }
  }

  /** An IMPORT needs nothing, because the multivariant playlist has been parsed before. */
  #defineVariable(line: string, { bases }: Playlist): void {
    const getAttribute = (name: string) => new RegExp(`[:,]\\s*${name}="([^"]*)"`).exec(line)?.[1];
    const [name, parameter] = [getAttribute("NAME"), getAttribute("QUERYPARAM")];
    if (name) this.#variables.set(name, getAttribute("VALUE") ?? "");
    if (parameter) this.#variables.set(parameter, bases[0]?.url.searchParams.get(parameter) ?? "");
  }

  /** `inherited` holds the SegmentBase, SegmentList and SegmentTemplate elements of the ancestors, the innermost first. */
  #parseMpdElement(playlist: Playlist, element: Element, outerBases: Base[], inherited: Element[]): void {
    const children = Array.from(element.children);
    const ownBases = children
      .filter((child) => child.localName === "BaseURL")
      .map((child) => resolveReference(outerBases, child.textContent.trim()));
    const bases = ownBases.length > 0 ? ([] as Base[]).concat(...ownBases) : outerBases;
    const addressing = [
      ...children.filter((child) => /^Segment(Base|List|Template)$/.test(child.localName)),
      ...inherited,
    ];
    const href = Array.from(element.attributes).find(({ localName }) => localName === "href")?.value;
    const remoteUri = element.localName === "ImportedMPD" ? element.textContent.trim() : href;
    // Players differ in whether BaseURL applies to these.
    for (const { url } of remoteUri ? resolveReference([...playlist.bases, ...outerBases], remoteUri) : []) {
      this.#locations.add(formatLocation(url));
      this.#remoteBases.set(formatLocation(url), [...playlist.bases, ...outerBases]);
    }
    if (element.localName !== "Representation") {
      for (const child of children) this.#parseMpdElement(playlist, child, bases, addressing);
      return;
    }
    for (const uri of listSegmentUris(element.getAttribute("id") ?? "", addressing))
      this.#addTargets(playlist, resolveReference(bases, uri));
  }

  #addTargets({ titleLocations }: Playlist, targets: Base[]): void {
    for (const { url, isInTitle } of targets) {
      const location = formatLocation(url);
      // Such a file is unlisted only if it was absent when the title was published.
      if (isInTitle || titleLocations.some((prefix) => location.startsWith(prefix))) continue;
      const parts = location.split(NUMBER_PLACEHOLDER).map((part) => part.replace(/[^\w]/g, "\\$&"));
      if (parts.length === 1) this.#locations.add(location);
      else this.#patterns.set(location, new RegExp(`^${parts.join("\\d+")}$`));
    }
  }
}

/** Returns the URIs of a Representation. The empty one is its BaseURL. */
function listSegmentUris(id: string, addressing: Element[]): string[] {
  const expandIdentifier = (_: string, name: string) =>
    name === "" ? "$" : name === "RepresentationID" ? id : NUMBER_PLACEHOLDER;
  const templates = addressing.filter((element) => element.localName === "SegmentTemplate");
  const uris = TEMPLATE_ATTRIBUTES.map((name) =>
    templates
      .find((template) => template.hasAttribute(name))
      ?.getAttribute(name)
      ?.replace(/\$([^$]*)\$/g, expandIdentifier),
  );
  for (const element of addressing) {
    for (const child of Array.from(element.children))
      uris.push(...URL_ATTRIBUTES.map((name) => child.getAttribute(name) ?? undefined));
  }
  return ["", ...uris.filter((uri) => uri !== undefined)];
}

function resolveReference(bases: Base[], reference: string): Base[] {
  const isPathRelative = !/^([a-z][\w+.-]*:|\/)/i.test(reference);
  try {
    return bases.map(({ url, isInTitle }) => ({
      url: new URL(reference, url),
      isInTitle: isInTitle && isPathRelative,
    }));
  } catch {
    return []; // No player can load it either.
  }
}
