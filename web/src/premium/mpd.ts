// Removes the premium Representations from an MPD.
import type { LockedRendition } from "../types.js";
import { parseXml } from "../xml.js";
import { type FreePlaylist, parseNumber } from "./renditions.js";

/** `periodNumber` counts from 1. */
export type PremiumCheck = (representation: Element, periodNumber: number) => boolean | Promise<boolean>;

/** Filters the MPD `source`. A period keeps its premium video or audio if it has no free one. */
export async function removePremiumRepresentations(source: string, isPremium: PremiumCheck): Promise<FreePlaylist> {
  const root = parseXml(source);
  const [mpd] = listChildren(root, "MPD");
  if (!mpd || root.ownerDocument.getElementsByTagName("parsererror").length > 0) return { text: source, removed: [] };
  const periods = listChildren(mpd, "Period");
  const entitledText = periods.map(addSetIds).includes(true) ? serializeMpd(mpd) : source;
  const removedByPeriod = await Promise.all(periods.map((period, index) => filterPeriod(period, index + 1, isPremium)));
  const removed = ([] as LockedRendition[]).concat(...removedByPeriod);
  if (removed.length === 0) return { text: source, removed };
  return { text: serializeMpd(mpd), entitledText, removed };
}

function serializeMpd(mpd: Element): string {
  return `<?xml version="1.0" encoding="UTF-8"?>\n${new XMLSerializer().serializeToString(mpd)}`;
}

/**
 * dash.js drops an AdaptationSet without an ID that differs from an earlier one only in its Representations, as a
 * premium one may. So this gives each set an ID, and returns whether one had none.
 */
function addSetIds(period: Element): boolean {
  const sets = listChildren(period, "AdaptationSet");
  const highestId = Math.max(0, ...sets.map(({ id }) => parseNumber(id) ?? 0));
  const unnamed = sets.filter(({ id }) => id === "");
  unnamed.forEach((set, index) => (set.id = String(highestId + index + 1)));
  return unnamed.length > 0;
}

async function filterPeriod(
  period: Element,
  periodNumber: number,
  isPremium: PremiumCheck,
): Promise<LockedRendition[]> {
  const sets = listChildren(period, "AdaptationSet");
  const all = ([] as Element[]).concat(...sets.map((set) => listChildren(set, "Representation")));
  const premiumFlags = await Promise.all(all.map(async (element) => isPremium(element, periodNumber)));
  const freeTypes = new Set(all.filter((_, index) => !premiumFlags[index]).map(classifyContent));
  const isRequired = (type: string) => (type === "video" || type === "audio") && !freeTypes.has(type);
  const premium = all.filter((element, index) => premiumFlags[index] && !isRequired(classifyContent(element)));
  const removed = premium.filter((element) => classifyContent(element) !== "auxiliary").map(describeRepresentation);
  for (const element of premium) {
    const set = element.parentElement;
    element.remove();
    if (set && listChildren(set, "Representation").length === 0) removeSet(period, set);
  }
  return removed;
}

/** Also removes each Preselection that needs `set`. */
function removeSet(period: Element, set: Element): void {
  set.remove();
  for (const preselection of listChildren(period, "Preselection"))
    if (preselection.getAttribute("preselectionComponents")?.split(/\s+/).includes(set.id)) preselection.remove();
}

function listChildren(parent: Element, name: string): Element[] {
  return Array.from(parent.children).filter(({ localName }) => localName === name);
}

function getInherited(representation: Element, name: string): string | undefined {
  return representation.closest(`[${name}]`)?.getAttribute(name) ?? undefined;
}

/** It agrees with classifyContent in internal/media/playlist/mpd.go. */
function classifyContent(representation: Element): LockedRendition["type"] | "auxiliary" {
  const isTrickPlay = [representation, representation.parentElement ?? representation].some((level) =>
    listChildren(level, "EssentialProperty").some((property) =>
      property.getAttribute("schemeIdUri")?.endsWith("/trickmode"),
    ),
  );
  const declared = getInherited(representation, "contentType") ?? getInherited(representation, "mimeType") ?? "video";
  const [type] = declared.split("/");
  if (isTrickPlay) return "auxiliary";
  if (type === "video" || type === "audio") return type;
  return type === "text" || type === "application" ? "subtitles" : "auxiliary";
}

function describeRepresentation(representation: Element): LockedRendition {
  return {
    type: classifyContent(representation) as LockedRendition["type"],
    bitsPerSecond: parseNumber(representation.getAttribute("bandwidth")),
    height: parseNumber(getInherited(representation, "height")),
    language: getInherited(representation, "lang"),
  };
}

/** A list may share its start or its end with a free rendition, whereas a template shares all of its segments or none. */
export function sampleSegmentUrls(representation: Element, mpdUrl: string): URL[] {
  /** The Representation and its ancestors, the innermost first. */
  const levels: Element[] = [];
  for (let level: Element | null = representation; level; level = level.parentElement) levels.push(level);
  const findChildren = (name: string) =>
    levels.map(({ children }) => Array.from(children).find(({ localName }) => localName === name));
  const base = findChildren("BaseURL").reduceRight(
    (outer, element) => new URL(element?.textContent.trim() ?? "", outer),
    new URL(mpdUrl),
  );
  const findInherited = (name: string, read: (element: Element) => string | null | undefined) =>
    findChildren(name)
      .map((element) => element && read(element))
      .find(Boolean);
  const values: Record<string, string | null | undefined> = {
    "": "$",
    RepresentationID: representation.id,
    Bandwidth: representation.getAttribute("bandwidth"),
    Number: findInherited("SegmentTemplate", (element) => element.getAttribute("startNumber")) ?? "1",
    Time: findInherited("SegmentTemplate", (element) => element.querySelector("S")?.getAttribute("t")) ?? "0",
  };
  const listed = findChildren("SegmentList")
    .find((list) => list?.querySelector("SegmentURL"))
    ?.querySelectorAll("SegmentURL");
  if (listed)
    return [0, listed.length >> 1, listed.length - 1].map(
      (index) => new URL(listed[index]?.getAttribute("media") ?? "", base),
    );
  const uri = findInherited("SegmentTemplate", (element) => element.getAttribute("media"))?.replace(
    /\$(\w*)(?:%(\d{0,2})d)?\$/g,
    (_, name: string, width = "0") => (values[name] ?? "").padStart(Number(width), "0"),
  );
  return [new URL(uri ?? "", base)];
}
