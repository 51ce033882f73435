// A page extends its player, before or after it attaches chunkpay, behind a CDN that forges a segment. Either chunkpay
// still sees the request and refuses the forgery, or the adapter's guard stops the player.
import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { findSkipReason, launchBrowser } from "./browser.js";
import { EXTENSIONS } from "./site/extensions.js";
import { Site } from "./site/site.js";
import { addMarker, MARKER, parseSegmentNumber, publishTitle } from "./site/titles.js";

/** chunkpay verifies as usual, so it reports the forged segment. */
const VERIFIED = "integrity";
const STOPPED = "unverified";

/** The expected error code for each extension, or the codes for one that is applied before and after attaching. */
const EXPECTED_CODES = {
  hls: {
    loader: VERIFIED,
    xhrSetup: VERIFIED,
    fetchSetup: VERIFIED,
    fLoader: STOPPED,
    pLoader: STOPPED,
    "no loaders": STOPPED,
    "a progressive fLoader": STOPPED,
    "an fLoader for init sections": STOPPED,
    "a subclass of fLoader": VERIFIED,
    "a subclass of pLoader that edits the text": VERIFIED,
  },
  dash: {
    SchemeLoaderFactory: STOPPED,
    URLLoader: STOPPED,
    "URLLoader for segments": STOPPED,
    "URLLoader for low-latency segments": STOPPED,
    "URLLoader for the MPD": STOPPED,
    // The CDN could choose any ranges of the signed file, from which it could compose any video.
    "URLLoader for indexes": STOPPED,
    HTTPLoader: STOPPED,
    "HTTPLoader that delegates": VERIFIED,
    // dash.js keeps the first extension of a name.
    XHRLoader: [STOPPED, VERIFIED],
    FetchLoader: [STOPPED, VERIFIED],
    "HTTPLoader and XHRLoader": [STOPPED, VERIFIED],
    "a request interceptor": VERIFIED,
    "a request interceptor that posts": STOPPED,
    "a response interceptor": VERIFIED,
    "a response interceptor that loads": STOPPED,
  },
  shaka: {
    // Shaka keeps the last plugin of a scheme.
    "a plugin for http": [VERIFIED, STOPPED],
    "a plugin for another scheme": "not_listed",
    "a request filter": VERIFIED,
    "a request filter that posts": [STOPPED, VERIFIED],
    "a response filter that edits the playlist": VERIFIED,
    "a response filter that loads": STOPPED,
    "cleared filters": VERIFIED,
  },
  videojs: {
    "a request hook": VERIFIED,
    "a request hook with new options": STOPPED,
    beforeRequest: STOPPED,
    "a response hook that loads": STOPPED,
    "vhs.xhr": STOPPED,
    "vhs.xhr that delegates": VERIFIED,
    "videojs.Vhs.xhr": STOPPED,
    "a request interceptor": VERIFIED,
    middleware: VERIFIED,
    "a source handler": STOPPED,
  },
};
/** The extensions that add a query, which shows that they have run. */
const SIGNING_PATTERN =
  /^(xhrSetup|fetchSetup|middleware|HTTPLoader that delegates|a request (interceptor|filter|hook))$/;

/** dash.js uses FetchLoader only for low latency, and an index only for SegmentBase. */
const TITLES_BY_EXTENSION = { FetchLoader: "low-latency", "URLLoader for indexes": "indexed" };

const concurrency = Math.max(4, availableParallelism() >> 2);

describe("a page that extends its player", { skip: findSkipReason("chrome"), concurrency }, () => {
  let site, browser;

  before(async () => {
    [site, browser] = await Promise.all([Site.start(), launchBrowser("chrome")]);
    await publishTitle(site.cluster, "short", { form: "short" });
    await publishTitle(site.cluster, "indexed", { form: "indexed" });
    const lowerLatency = (text) => text.replaceAll("<SegmentTemplate ", '$&availabilityTimeComplete="false" ');
    await publishTitle(site.cluster, "low-latency", { form: "short", edits: { "main.mpd": lowerLatency } });
  });

  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  async function expectRefusal(t, config, expectedCode) {
    const options = { swarm: undefined };
    const viewer = await site.createViewer({ title: "short", forgeryMarker: MARKER, options, ...config });
    t.after(() => viewer.dispose());
    // A player that is still verified must first get the genuine segment that precedes the forged one.
    const forgedNumber = expectedCode === VERIFIED ? 2 : 1;
    viewer.cdn.intercept = ({ path }) => ({
      alter: path.includes("stream0") && parseSegmentNumber(path) === forgedNumber && addMarker,
    });
    await viewer.open(browser);
    await viewer.waitUntil(
      `it reports ${expectedCode} or appends the forgery`,
      ({ forgedAppendCount }) => forgedAppendCount > 0 || viewer.errorCodes.includes(expectedCode),
    );
    // The player may still append what it has loaded.
    await sleep(400);
    assert.equal(viewer.state.forgedAppendCount, 0);
    assert.equal(viewer.errorCodes.includes(STOPPED), expectedCode === STOPPED);
    return viewer;
  }

  for (const [player, extensions] of Object.entries(EXTENSIONS)) {
    for (const extension of Object.keys(extensions)) {
      const [codeBefore, codeAfter = codeBefore] = [EXPECTED_CODES[player][extension]].flat();
      for (const isExtendedFirst of [true, false]) {
        test(`${player} with ${extension}, ${isExtendedFirst ? "before" : "after"} attaching`, async (t) => {
          const expectedCode = isExtendedFirst ? codeBefore : codeAfter;
          const title = TITLES_BY_EXTENSION[extension] ?? "short";
          const { cdn } = await expectRefusal(t, { title, player, extension, isExtendedFirst }, expectedCode);
          if (SIGNING_PATTERN.test(extension)) assert.ok(cdn.requests.some(({ url }) => url.endsWith("?token=1")));
        });
      }
    }
  }

  test("hls with CMCD, whose controller wraps both loaders", (t) =>
    expectRefusal(t, { player: "hls", hlsConfig: { cmcd: { sessionId: "1" } } }, VERIFIED));

  test("hls without the loaders of hlsConfig", (t) =>
    expectRefusal(t, { player: "hls", hlsConfig: { fLoader: null, pLoader: null } }, STOPPED));
});
