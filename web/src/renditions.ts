/**
 * Returns the lowest bit rate that a multivariant playlist or an MPD declares for a premium video rendition, or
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
    for (let match; (match = variantPattern.exec(text));) {
      const [, attributes = "", uri = ""] = match;
      // Some players use AVERAGE-BANDWIDTH, which this also matches.
      const values = isPremiumPlaylist(uri.trim()) ? attributes.match(/BANDWIDTH=\d+/g) : null;
      for (const value of values ?? []) bitrates.push(Number(value.split("=")[1]));
    }
  } else {
    const mpd = new DOMParser().parseFromString(text, "application/xml");
    const periods: (Element | null)[] = Array.from(mpd.querySelectorAll("Period"));
    for (const element of Array.from(mpd.querySelectorAll("Representation"))) {
      const isVideo = [element, element.parentElement].some((node) =>
        node?.getAttribute("mimeType")?.startsWith("video"),
      );
      const names = [element.id, `${element.id} period=${periods.indexOf(element.closest("Period")) + 1}`];
      if (isVideo && names.some(isPremiumRepresentation)) bitrates.push(Number(element.getAttribute("bandwidth")));
    }
  }
  return Math.min(...bitrates);
}
