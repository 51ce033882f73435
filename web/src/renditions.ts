// Reads the renditions of a top playlist. It reads no more of either format than a Ladder needs.
import { defineVariables, expandVariables, getValue } from "./keys.js";
import { Ladder, type MediaType, type Rendition } from "./ladder.js";
import { parseXml } from "./xml.js";

/** Returns the ladder of the multivariant playlist `source` at `url`. */
export function readHlsLadder(source: string, url: string, isPremiumPlaylist: (uri: string) => boolean): Ladder {
  const variables = new Map<string, string>();
  defineVariables(source, url, variables);
  const text = expandVariables(source, variables);
  /** The URI of the rendition that a player selects first in each audio group. */
  const audioUris = new Map<string, string>();
  for (const line of text.match(/^#EXT-X-MEDIA:.*/gm) ?? []) {
    const group = getValue(line, "GROUP-ID");
    if (getValue(line, "TYPE") === "AUDIO" && (!audioUris.has(group) || getValue(line, "DEFAULT") === "YES"))
      audioUris.set(group, getValue(line, "URI"));
  }
  const premiumAudioGroups = [...audioUris].filter(([, uri]) => uri && isPremiumPlaylist(uri)).map(([group]) => group);

  const variantPattern = /^#EXT-X-STREAM-INF:(.*)(?:\s+#.*)*\s+([^#\s].*)/gm;
  const variants: { isPremium: boolean; hasPremiumAudio: boolean; peak: number; average: number; codecs: string }[] =
    [];
  for (let match; (match = variantPattern.exec(text));) {
    const [, line = "", uri = ""] = match;
    const peak = Number(getValue(line, "BANDWIDTH") || Infinity);
    variants.push({
      isPremium: isPremiumPlaylist(uri.trim()),
      hasPremiumAudio: premiumAudioGroups.includes(getValue(line, "AUDIO")),
      peak,
      average: Number(getValue(line, "AVERAGE-BANDWIDTH") || peak),
      codecs: getValue(line, "CODECS"),
    });
  }
  const premiumVariants = variants.filter(({ isPremium }) => isPremium);
  const lockedPeak = Math.min(...premiumVariants.map(({ peak }) => peak));
  const freePeak = Math.max(0, ...variants.map(({ peak }) => peak).filter((peak) => peak < lockedPeak));
  // Some players use AVERAGE-BANDWIDTH. The others compare it with the peak of a free rendition, which may be higher.
  const limit = Math.min(
    ...premiumVariants.map(({ peak, average }) => Math.min(peak, Math.max(average, freePeak + 1))),
  );

  const freeVariants = variants.filter(({ isPremium, hasPremiumAudio }) => !isPremium && !hasPremiumAudio);
  // Premium audio must lock neither every variant, nor a free one that an adapter cannot tell from this one.
  const canLock = (peak: number) => freeVariants.length > 0 && !freeVariants.some((free) => free.peak === peak);
  const renditions = variants.map(({ isPremium, hasPremiumAudio, peak, codecs }) => ({
    type: "video" as const,
    bitsPerSecond: peak,
    codecs,
    isPremium: isPremium || (hasPremiumAudio && canLock(peak)),
  }));
  return new Ladder(
    "hls",
    renditions,
    { video: limit, audio: Infinity },
    freeVariants.length > 0 ? premiumAudioGroups : [],
  );
}

/** Returns the ladder of a signed MPD. `isPremiumRepresentation` is given "ID" and "ID period=NUMBER". */
export function readDashLadder(text: string, isPremiumRepresentation: (name: string) => boolean): Promise<Ladder> {
  const mpd = parseXml(text);
  const periods: (Element | null)[] = Array.from(mpd.querySelectorAll("Period"));
  return classifyRepresentations(mpd, (element) =>
    [element.id, `${element.id} period=${periods.indexOf(element.closest("Period")) + 1}`].some(
      isPremiumRepresentation,
    ),
  );
}

/**
 * Returns the ladder of an unsigned MPD at `url`. Its adverts reuse the title's IDs and renumber its periods, so a
 * Representation is judged by the files of its segments.
 */
export function readStitchedLadder(
  text: string,
  url: string,
  isPremiumFile: (url: URL) => Promise<boolean>,
): Promise<Ladder> {
  return classifyRepresentations(parseXml(text), async (element) => {
    let segmentUrls: URL[];
    try {
      segmentUrls = sampleSegmentUrls(element, url);
    } catch {
      return false; // No player can load it either.
    }
    return (await Promise.all(segmentUrls.map(isPremiumFile))).includes(true);
  });
}

async function classifyRepresentations(
  root: ParentNode,
  isPremiumElement: (element: Element) => boolean | Promise<boolean>,
): Promise<Ladder> {
  const classifyType = async (type: MediaType): Promise<Rendition[]> => {
    const all = await Promise.all(
      listRepresentations(root, type).map(async (element) => ({
        type,
        bitsPerSecond: Number(element.getAttribute("bandwidth")),
        codecs: element.closest("[codecs]")?.getAttribute("codecs") ?? "",
        isPremium: await isPremiumElement(element),
        period: element.closest("Period"),
      })),
    );
    // Shaka and video.js join the Representations of all periods under one bit rate. So a bit rate is known to be free
    // only if each period with a premium Representation has it.
    const premiumPeriods = [...new Set(all.filter(({ isPremium }) => isPremium).map(({ period }) => period))];
    const isInAllPeriods = (bitrate: number) =>
      premiumPeriods.every((period) => all.some((other) => other.period === period && other.bitsPerSecond === bitrate));
    return all.filter(({ isPremium, bitsPerSecond }) => isPremium || isInAllPeriods(bitsPerSecond));
  };
  const [video, audio] = await Promise.all([classifyType("video"), classifyType("audio")]);
  const findLimit = (renditions: Rendition[]) =>
    Math.min(...renditions.filter(({ isPremium }) => isPremium).map(({ bitsPerSecond }) => bitsPerSecond));
  return new Ladder("dash", [...video, ...audio], { video: findLimit(video), audio: findLimit(audio) });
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
