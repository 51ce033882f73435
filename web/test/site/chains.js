// What delivery chains do to playlists.
import { Cdn } from "./cdn.js";
import { encodeTitle } from "./titles.js";

/** Serves a title of 4 s whose files have the same names as those of the other titles. Its picture is 90 high. */
export async function startAdvertServer() {
  return Cdn.start(await encodeTitle("advert"));
}

/** Applies `rewrite` to every URI of a playlist. */
export function rewriteUris(text, rewrite) {
  return text.replace(/(?<=URI=")[^"]+|^[^#\s].*/gm, rewrite);
}

/** Gives each URI a query of its own. */
export function signUris(text) {
  return rewriteUris(text, (uri) => `${uri}?signature=${uri}%2B`);
}

function addSteering(master) {
  return master
    .replace("#EXT-X-MEDIA", '#EXT-X-CONTENT-STEERING:SERVER-URI="steering.json",PATHWAY-ID="A"\n$&')
    .replace(/#EXT-X-STREAM-INF.*/g, '$&,PATHWAY-ID="A",STABLE-VARIANT-ID="video"');
}

const STEERING_MANIFEST = { VERSION: 1, TTL: 300, "PATHWAY-PRIORITY": ["B", "A"] };
const CLONE = { "BASE-ID": "A", ID: "B" };

/** The edits of a title that steer players to the host "localhost", which no playlist names. */
export const ADD_CLONE = {
  "master.m3u8": addSteering,
  "steering.json": () => formatCloneManifest({ HOST: "localhost" }),
};

/** Returns a steering manifest that clones the pathway with `replacement` as its URI-REPLACEMENT. */
export function formatCloneManifest(replacement) {
  return JSON.stringify({ ...STEERING_MANIFEST, "PATHWAY-CLONES": [{ ...CLONE, "URI-REPLACEMENT": replacement }] });
}

/**
 * Wraps a CDN's `intercept`, and holds media playlists until a request `isSteered`. Plain hls.js often never starts
 * if its pathway changes while it loads the first segments.
 */
export function awaitSteering(isSteered, intercept = () => undefined) {
  let markSteered;
  const steered = new Promise((resolve) => (markSteered = resolve));
  return async (request) => {
    if (isSteered(request)) markSteered();
    if (request.path.includes("/media_")) await steered;
    return intercept(request);
  };
}

export const isSecondHost = ({ host }) => host.startsWith("localhost");

/** Returns the edits of a title that steer players from `firstUrl` to its copy at `baseUrl`. */
export function addSecondCdn(firstUrl, baseUrl) {
  const steering = `<ContentSteering defaultServiceLocation="A" queryBeforeStart="true">${firstUrl}steering.json</ContentSteering>`;
  const baseUrls = `<BaseURL serviceLocation="A">${firstUrl}</BaseURL><BaseURL serviceLocation="B">${baseUrl}</BaseURL>`;
  return {
    "master.m3u8"(text) {
      const master = addSteering(text);
      const pathway = master
        .slice(master.indexOf("#EXT-X-MEDIA"))
        .replaceAll('"A"', '"B"')
        .replaceAll("group_", "second_");
      return master + rewriteUris(pathway, (uri) => baseUrl + uri);
    },
    "main.mpd": (text) => text.replace("<Period", `${baseUrls}${steering}$&`),
    "steering.json": () => JSON.stringify(STEERING_MANIFEST),
  };
}

/** Inserts the advert into the media playlist at `path`, after its second segment, `repeatCount` times. */
export function insertAdvert(text, path, advertUrl, repeatCount = 1) {
  const stream = /media_(\d+)/.exec(path)[1];
  const segments = [1, 2].map((number) => `#EXTINF:2.0,\n${advertUrl}/chunk-stream${stream}-0000${number}.m4s\n`);
  const advert = `#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI="${advertUrl}/init-stream${stream}.m4s"\n${segments.join("")}`;
  const resumption = `#EXT-X-DISCONTINUITY\n${/#EXT-X-MAP.*\n/.exec(text)[0]}`;
  return text
    .replace(/#EXT-X-PROGRAM-DATE-TIME.*\n/g, "")
    .replace(/.*-00002\.m4s.*\n/, `$&${advert.repeat(repeatCount)}${resumption}`);
}

/** Adds an interstitial at `startSeconds`, below 10, to a media playlist. `asset` is the attribute that names it. */
export function addInterstitial(text, asset, startSeconds = 0) {
  const tags =
    '#EXT-X-PROGRAM-DATE-TIME:2026-01-01T00:00:00Z\n#EXT-X-DATERANGE:ID="advert",CLASS="com.apple.hls.interstitial",' +
    `START-DATE="2026-01-01T00:00:0${startSeconds}Z",${asset},X-PLAYOUT-LIMIT=3,X-RESUME-OFFSET=0\n#EXTINF`;
  return text.replace(/#EXT-X-PROGRAM-DATE-TIME.*\n/g, "").replace("#EXTINF", tags);
}
