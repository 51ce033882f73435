// Shaka and dash.js play some interstitials without a request that an adapter sees. So those of an unsigned playlist
// are checked in its text. The players' parsers are lenient in different ways, so the check must not depend on how
// they read the server's bytes: an MPD is serialized again, and an HLS attribute is checked wherever its name occurs.
import { describeUri } from "./errors.js";
import { decodeText } from "./manifest.js";
import { filterMpd, listBackgroundUris, type UriCheck } from "./mpd-subset.js";
import type { HttpResponse } from "./player.js";
import { ChunkpayError } from "./types.js";

/** The value is undefined unless it ends where every player ends it. The lookahead also finds a name inside a value. */
const HLS_URI_PATTERN = /X-(?:ASSET-URI|ASSET-LIST|URI)(?![\w-])(?:(?==(?:"([^"]*)"|([^",]*))(?:,|\s*$))|)/g;
/** The start of a URI whose host no variable, character reference or difference between URL parsers can change. */
const PLAIN_URI_PATTERN = /^(?:(?:https?:)?\/\/[\w.:[\]-]+|\/?[\w.~%=+-]+)(?:[/?]|$)/i;
/** Like HLS_URI_PATTERN, for the CSS of an overlay. */
const HLS_BACKGROUND_PATTERN = /X-BACKGROUND(?![\w-])(?:(?==(?:"([^"]*)"|([^",]*))(?:,|\s*$))|)/g;
/** The tags that may have the attribute `URI`: an adapter sees the request for it, or it names no media. */
const URI_TAG_PATTERN =
  /^\s*#EXT-X-(?:MAP|PART|PRELOAD-HINT|MEDIA|(?:I-FRAME|IMAGE)-STREAM-INF|(?:SESSION-)?KEY|SESSION-DATA|RENDITION-REPORT):/;

/** Returns the response that a player gets for an unsigned playlist, and reports what that lacks. */
export function filterResponse(
  response: HttpResponse,
  advertHosts: string[],
  reportError: (error: ChunkpayError) => void,
): HttpResponse {
  const receivedText = decodeText(response.data);
  const { text, removedUris } = removeUnlistedInterstitials(receivedText, response.url, advertHosts);
  const reportUnlisted = (message: string) => reportError(new ChunkpayError("not_listed", message));
  if (text === undefined) reportUnlisted(`${describeUri(response.url)} is neither HLS nor well-formed XML in UTF-8`);
  for (const uri of new Set(removedUris))
    reportUnlisted(`the interstitial or property ${describeUri(uri)} is on none of advertHosts`);
  // A player may decode invalid UTF-8 to other characters than those that were checked.
  if (text === receivedText && !text.includes("\uFFFD")) return response;
  return { ...response, data: new TextEncoder().encode(text ?? "").buffer };
}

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
  const checkUris: UriCheck = (uris) => {
    const unlistedUris = uris.filter((uri) => !isOnAdvertHost(uri, url, advertHosts));
    removedUris.push(...unlistedUris);
    return unlistedUris.length === 0;
  };
  return { text: /^\s*#EXTM3U/.test(text) ? filterHls(text, checkUris) : filterMpd(text, checkUris), removedUris };
}

/** Whether every player resolves `uri`, in the playlist at `url`, to one of `advertHosts`. */
function isOnAdvertHost(uri: string, url: string, advertHosts: string[]): boolean {
  try {
    return PLAIN_URI_PATTERN.test(uri) && advertHosts.includes(new URL(uri, url).host);
  } catch {
    return false;
  }
}

function filterHls(text: string, checkUris: UriCheck): string {
  // A parser of DASH skips the text before the first element, so the playlist must have none. A URL has the same escape.
  return text.replace(/</g, "%3C").replace(/[^\r\n]+/g, (line) => {
    const uris: string[] = [];
    if (/^\s*#.*[:,]\s*URI=/.test(line) && !URI_TAG_PATTERN.test(line)) return "";
    if (line.includes("DATERANGE")) {
      for (let match; (match = HLS_URI_PATTERN.exec(line));) uris.push(match[1] ?? match[2] ?? `<${match[0]}>`);
      for (let match; (match = HLS_BACKGROUND_PATTERN.exec(line));)
        uris.push(...listBackgroundUris(match[1] ?? match[2] ?? `<${match[0]}>`));
    }
    return checkUris(uris) ? line : "";
  });
}
