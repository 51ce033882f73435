// Shaka and dash.js play some interstitials without a request that an adapter sees. So those of an unsigned playlist
// are checked in its text. The players' parsers are lenient in different ways, so the check must not depend on how
// they read the server's bytes: an MPD is serialized again, and an HLS attribute is checked wherever its name occurs.
import { parseXml } from "./xml.js";

/** The value is undefined unless it ends where every player ends it. The lookahead also finds a name inside a value. */
const HLS_URI_PATTERN = /X-(?:ASSET-URI|ASSET-LIST|URI)(?![\w-])(?:(?==(?:"([^"]*)"|([^",]*))(?:,|\s*$))|)/g;
/** A parser of DASH skips the text before the first element, so it may read markup in an HLS playlist. */
const MPD_MARKUP_PATTERN = /<[^\s<>]*(?:Event|Patch)/;
/** The start of a URI whose host no variable, character reference or difference between URL parsers can change. */
const PLAIN_URI_PATTERN = /^(?:(?:https?:)?\/\/[\w.:[\]-]+|\/?[\w.~%=+-]+)(?:[/?]|$)/i;
const XML_ESCAPES: Record<string, string> = { "&": "&amp;", "<": "&lt;", ">": "&gt;", '"': "&quot;" };

/** Returns whether all of `uris` are on a listed host. */
type UriCheck = (uris: string[]) => boolean;

/**
 * Returns `text` without the HLS date ranges and the DASH event streams that name a URI on none of `advertHosts`, and
 * those URIs. `url` is that of the playlist. The returned text is undefined if `text` is neither HLS nor well-formed XML.
 */
export function removeUnlistedInterstitials(
  text: string,
  url: string,
  advertHosts: string[],
): { text: string | undefined; removedUris: string[] } {
  const removedUris: string[] = [];
  const isListed = (uri: string) => {
    try {
      return PLAIN_URI_PATTERN.test(uri) && advertHosts.includes(new URL(uri, url).host);
    } catch {
      return false;
    }
  };
  const checkUris: UriCheck = (uris) => {
    const unlistedUris = uris.filter((uri) => !isListed(uri));
    removedUris.push(...unlistedUris);
    return unlistedUris.length === 0;
  };
  return { text: /^\s*#EXTM3U/.test(text) ? filterHls(text, checkUris) : filterMpd(text, checkUris), removedUris };
}

function filterHls(text: string, checkUris: UriCheck): string | undefined {
  if (MPD_MARKUP_PATTERN.test(text)) return undefined;
  return text.replace(/[^\r\n]+/g, (line) => {
    const uris: string[] = [];
    if (line.includes("DATERANGE"))
      for (let match; (match = HLS_URI_PATTERN.exec(line));) uris.push(match[1] ?? match[2] ?? `<${match[0]}>`);
    return checkUris(uris) ? line : "";
  });
}

function filterMpd(text: string, checkUris: UriCheck): string | undefined {
  const root = parseXml(text);
  if (root.children.length === 0 || root.ownerDocument.getElementsByTagName("parsererror").length > 0) return undefined;
  const elements = Array.from(root.children, (element) => serializeElement(element, checkUris));
  return `<?xml version="1.0" encoding="UTF-8"?>\n${elements.join("")}`;
}

/** Writes only elements, attributes and escaped text, which all parsers read alike. */
function serializeElement(element: Element, checkUris: UriCheck): string {
  // A patch could change the URI of an event that has been checked.
  if (element.localName === "PatchLocation") return "";
  if (/^Event(Stream)?$/.test(element.localName) && !checkUris(listUris(element))) return "";
  const escapeText = (text: string) => text.replace(/[&<>"]/g, (character) => XML_ESCAPES[character] ?? "");
  // Shaka skips the characters before the first ASCII letter of a name.
  const attributes = Array.from(element.attributes)
    .filter(({ name }) => /^[a-z]/i.test(name))
    .map(({ name, value }) => ` ${name}="${escapeText(value)}"`);
  const content = Array.from(element.childNodes, (node) =>
    node instanceof Element ? serializeElement(node, checkUris) : node instanceof Text ? escapeText(node.data) : "",
  ).join("");
  return `<${element.tagName}${attributes.join("")}${content ? `>${content}</${element.tagName}>` : "/>"}`;
}

function listUris(element: Element): string[] {
  const uris = Array.from(element.attributes)
    .filter(({ localName }) => /^ur[il]$/i.test(localName))
    .map(({ value }) => value);
  return uris.concat(...Array.from(element.children, listUris));
}
