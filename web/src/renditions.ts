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
