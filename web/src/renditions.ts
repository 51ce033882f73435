import { parseXml } from "./xml.js";

/**
 * Returns the bit rate from which the video renditions of a multivariant playlist or an MPD are premium, or
 * Infinity. It reads no more of either format than that.
 */
export function findPremiumBitrate(
  text: string,
  isPremiumPlaylist: (uri: string) => boolean,
  isPremiumRepresentation: (name: string) => boolean,
): number {
  const bitrates: number[] = [];
  if (/^\s*#EXTM3U/.test(text)) {
    const variantPattern = /^#EXT-X-STREAM-INF:(.*)(?:\s+#.*)*\s+([^#\s].*)/gm;
    const variants: { isPremium: boolean; peak: number; average: number }[] = [];
    for (let match; (match = variantPattern.exec(text));) {
      const [, attributes = "", uri = ""] = match;
      const peak = Number(/(?:^|,)\s*BANDWIDTH=(\d+)/.exec(attributes)?.[1] ?? Infinity);
      const average = Number(/AVERAGE-BANDWIDTH=(\d+)/.exec(attributes)?.[1] ?? peak);
      variants.push({ isPremium: isPremiumPlaylist(uri.trim()), peak, average });
    }
    const lockedPeak = Math.min(...variants.filter(({ isPremium }) => isPremium).map(({ peak }) => peak));
    const freePeak = Math.max(0, ...variants.map(({ peak }) => peak).filter((peak) => peak < lockedPeak));
    // Some players use AVERAGE-BANDWIDTH. The others compare it with the peak of a free rendition, which may be higher.
    for (const { isPremium, peak, average } of variants)
      if (isPremium) bitrates.push(Math.min(peak, Math.max(average, freePeak + 1)));
  } else {
    for (const { isPremium, bitrate } of classifyRepresentations(text, "video", isPremiumRepresentation))
      if (isPremium) bitrates.push(bitrate);
  }
  return Math.min(...bitrates);
}

/** Returns the lowest bit rate of a premium audio Representation that exceeds every free one's, or Infinity. */
export function findPremiumAudioBitrate(text: string, isPremiumRepresentation: (name: string) => boolean): number {
  const all = classifyRepresentations(text, "audio", isPremiumRepresentation);
  const freeBitrate = Math.max(0, ...all.filter(({ isPremium }) => !isPremium).map(({ bitrate }) => bitrate));
  return Math.min(...all.map(({ bitrate }) => bitrate).filter((bitrate) => bitrate > freeBitrate));
}

function classifyRepresentations(text: string, type: string, isPremiumRepresentation: (name: string) => boolean) {
  const mpd = new DOMParser().parseFromString(text, "application/xml");
  const periods: (Element | null)[] = Array.from(mpd.querySelectorAll("Period"));
  return listRepresentations(mpd, type).map((element) => {
    const names = [element.id, `${element.id} period=${periods.indexOf(element.closest("Period")) + 1}`];
    return { isPremium: names.some(isPremiumRepresentation), bitrate: Number(element.getAttribute("bandwidth")) };
  });
}

/**
 * Like {@link findPremiumBitrate}, for an unsigned MPD at `url`. Its adverts reuse the title's IDs and renumber its
 * periods, so a Representation is judged by the files of its segments.
 */
export async function findStitchedPremiumBitrate(
  text: string,
  url: string,
  isPremiumFile: (url: URL) => Promise<boolean>,
): Promise<number> {
  const bitrates = listRepresentations(parseXml(text), "video").map(async (element) => {
    let segmentUrls: URL[];
    try {
      segmentUrls = sampleSegmentUrls(element, url);
    } catch {
      return Infinity; // No player can load it either.
    }
    return (await Promise.all(segmentUrls.map(isPremiumFile))).includes(true)
      ? Number(element.getAttribute("bandwidth"))
      : Infinity;
  });
  return Math.min(...(await Promise.all(bitrates)));
}

function listRepresentations(root: ParentNode, type: string): Element[] {
  return Array.from(root.querySelectorAll("Representation")).filter((element) =>
    [element, element.parentElement].some((node) => node?.getAttribute("mimeType")?.startsWith(type)),
  );
}

/** A list may share its start or its end with a free rendition, whereas a template shares all of its segments or none. */
function sampleSegmentUrls(representation: Element, mpdUrl: string): URL[] {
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
