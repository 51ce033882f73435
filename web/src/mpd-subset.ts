// The subset of an unsigned MPD that a player gets. It is written again, so that all parsers read it alike. A URL stays
// only where an adapter sees the request for it, where it names no media, or if it is on a listed host.
import { parseXml } from "./xml.js";

/** Returns whether all of `uris` are on a listed host. */
export type UriCheck = (uris: string[]) => boolean;

/** PatchLocation is not among these, because a patch could change what has been checked. */
const STRUCTURAL_ELEMENTS = `MPD BaseURL Location Period ImportedMPD AdaptationSet ContentComponent Representation
  SubRepresentation Preselection Subset SegmentBase SegmentList SegmentTemplate SegmentURL SegmentTimeline S Pattern P
  Initialization RepresentationIndex BitstreamSwitching ContentSteering Switching RandomAccess Resync`.split(/\s+/);
/** The children of these belong to other schemas, such as those of DRM systems and advert cues. */
const DESCRIPTOR_ELEMENTS = `ContentProtection EventStream InbandEventStream EssentialProperty SupplementalProperty Role
  Accessibility Rating Viewpoint FramePacking AudioChannelConfiguration OutputProtection AssetIdentifier Label GroupLabel
  ProgramInformation ServiceDescription ProducerReferenceTime UTCTiming Metrics RequestParam`.split(/\s+/);
/** A player replaces an element that has `href` with a remote one, which is checked without its ancestors. */
const REMOTE_ELEMENTS = ["Period", "AdaptationSet", "SegmentList", "EventStream"];
/** The schemes of the properties that stay as they are. They name a period or a time, or add a query to requests. */
const INERT_SCHEME_PATTERN =
  /^urn:(mpeg:dash:(urlparam|period-continuity|period-connectivity)|scte:dash:utc-time)(:\d+)?$/;
/** A number, a name or a list of them. */
const PLAIN_VALUE_PATTERN = /^[\w ,=+-]*$/;
const XML_ESCAPES: Record<string, string> = { "&": "&amp;", "<": "&lt;", ">": "&gt;", '"': "&quot;" };

/** Returns undefined if `text` is not well-formed. */
export function filterMpd(text: string, checkUris: UriCheck): string | undefined {
  const root = parseXml(text);
  if (root.children.length === 0 || root.ownerDocument.getElementsByTagName("parsererror").length > 0) return undefined;
  const elements = Array.from(root.children, (element) => serializeElement(element, checkUris, false));
  return `<?xml version="1.0" encoding="UTF-8"?>\n${elements.join("")}`;
}

/** Returns the URIs in a value of the CSS property `background`, which Shaka shows around an overlay. */
export function listBackgroundUris(value: string): string[] {
  if (/^\s*(#?\w*|rgba?\([\d\s,.%]+\))\s*$/.test(value)) return [];
  return [/^[\w /-]*url\('([^'()\\]*)'\)[\w /-]*$/.exec(value)?.[1] ?? `<${value}>`];
}

/** Writes only elements, attributes and escaped text. */
function serializeElement(element: Element, checkUris: UriCheck, isInDescriptor: boolean): string {
  const name = element.localName;
  const isDescriptor = isInDescriptor || DESCRIPTOR_ELEMENTS.includes(name);
  if (!isDescriptor && !STRUCTURAL_ELEMENTS.includes(name)) return "";
  if (/^Event(Stream)?$/.test(name) && !checkUris(listUris(element))) return "";
  // A player acts on a property by its scheme, as when it chains to the next video. An essential one must stay, without
  // its URLs, so that a player that does not know the scheme still ignores the parent.
  const isRestricted =
    name.endsWith("Property") && !INERT_SCHEME_PATTERN.test(element.getAttribute("schemeIdUri") ?? "");
  const isAllowed = ({ name, localName, value }: Attr) =>
    !isRestricted ||
    /^(schemeIdUri$|xmlns)/.test(name) ||
    localName === "mimeType" ||
    PLAIN_VALUE_PATTERN.test(value) ||
    (value.includes("//") && checkUris([value]));
  const mayBeRemote = !isInDescriptor && REMOTE_ELEMENTS.includes(name);
  const escapeText = (text: string) => text.replace(/[&<>"]/g, (character) => XML_ESCAPES[character] ?? "");
  // Shaka skips the characters before the first ASCII letter of a name.
  const attributes = Array.from(element.attributes)
    .filter((attribute) => /^[a-z]/i.test(attribute.name) && isAllowed(attribute))
    .filter(({ localName }) => mayBeRemote || localName !== "href")
    .map(({ name, value }) => ` ${name}="${escapeText(value)}"`);
  const content = Array.from(isRestricted ? [] : element.childNodes, (node) => {
    if (node instanceof Element) return serializeElement(node, checkUris, isDescriptor);
    return node instanceof Text ? escapeText(node.data) : "";
  }).join("");
  return `<${element.tagName}${attributes.join("")}${content ? `>${content}</${element.tagName}>` : "/>"}`;
}

function listUris(element: Element): string[] {
  const uris = Array.from(element.attributes)
    .filter(({ localName }) => /^ur[il]$/i.test(localName))
    .map(({ value }) => value);
  // Shaka also puts the attribute `uri` of this element into CSS.
  if (element.localName === "Background")
    return ([] as string[]).concat(
      ...[element.textContent, ...uris.map((uri) => `url('${uri}')`)].map(listBackgroundUris),
    );
  return uris.concat(...Array.from(element.children, listUris));
}
