// Shaka and dash.js play some interstitials without a request that an adapter sees. So those of an unsigned playlist
// are checked in its text.

const HLS_TAG_PATTERN = /#EXT-X-DATERANGE[^\r\n]*/g;
const HLS_URI_PATTERN = /X-(?:ASSET-URI|ASSET-LIST|URI)\s*=\s*(?:"([^"]*)"|([^,]*))/g;
const MPD_EVENT_PATTERN = /<((?:[\w.-]+:)?EventStream)\b(?:[^>]*\/>|[^]*?(?:<\/\1\s*>|$))/g;
const MPD_URI_PATTERN = /\bur[il]\s*=\s*(?:"([^"]*)"|'([^']*)')/gi;

/**
 * Returns `text` without the HLS date ranges and the DASH event streams that name a URI on none of `advertHosts`, and
 * those URIs. `url` is that of the playlist.
 */
export function removeUnlistedInterstitials(
  text: string,
  url: string,
  advertHosts: string[],
): { text: string; removedUris: string[] } {
  const removedUris: string[] = [];
  const isListed = (uri: string) => {
    try {
      // A variable or a character reference before the path could change the host.
      return (
        !/^(?:[a-z]+:)?\/*[^/]*[{&]/i.test(uri.replace(/\?.*/, "")) && advertHosts.includes(new URL(uri, url).host)
      );
    } catch {
      return false;
    }
  };
  const filterBy = (uriPattern: RegExp) => (section: string) => {
    const count = removedUris.length;
    for (let match; (match = uriPattern.exec(section));) {
      const uri = match[1] ?? match[2] ?? "";
      if (!isListed(uri)) removedUris.push(uri);
    }
    return removedUris.length > count ? "" : section;
  };
  // A removal may join its neighbours into a new tag.
  for (let count = -1; count < removedUris.length;) {
    count = removedUris.length;
    text = text
      .replace(HLS_TAG_PATTERN, filterBy(HLS_URI_PATTERN))
      .replace(MPD_EVENT_PATTERN, filterBy(MPD_URI_PATTERN));
  }
  return { text, removedUris };
}
