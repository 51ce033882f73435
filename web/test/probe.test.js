// A probe of the origin's bandwidth goes through the player's own loader, and its failure must not reach the player.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { FORMATS, Site } from "./site/site.js";
import { parseSegmentNumber, publishTitle } from "./site/titles.js";

const SEGMENT_SECONDS = 2;
const CACHED_SECONDS = 36;
const FAULTS = { fails: () => ({ status: 503 }), hangs: () => new Promise(() => undefined) };

describe("a probe of the origin", { skip: findSkipReason("chrome"), concurrency: true }, () => {
  let site, browser;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    // The renditions of 1.5 and 4 Mbit/s remain.
    const edits = {
      "master.m3u8": (text) => text.replace(/#EXT-X-STREAM-INF.*\nmedia_0.m3u8\n/, ""),
      "main.mpd": (text) => text.replace(/<Representation id="0"[^]*?<\/Representation>/, ""),
    };
    await publishTitle(site.cluster, "ladder", { form: "ladder", edits });
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  for (const player of Object.keys(FORMATS)) {
    for (const [name, fault] of Object.entries(FAULTS)) {
      test(`that ${name} does not disturb player ${player}`, async (t) => {
        // These players would otherwise start at the higher rendition.
        const config = {
          shakaConfig: { abr: { defaultBandwidthEstimate: 2e6, useNetworkInformation: false } },
          vhsConfig: { bandwidth: 2e6, useNetworkInformationApi: false },
        };
        const viewer = await site.createViewer({ title: "ladder", player, bufferSeconds: 12, ...config });
        t.after(() => viewer.dispose());
        viewer.cdn.bitsPerSecond = 2.8e6;
        await viewer.open(browser);
        await viewer.waitUntil("it has a session", ({ statistics }) => statistics);
        await viewer.waitUntil("it has buffered", ({ bufferedEnd }) => bufferedEnd >= CACHED_SECONDS);
        // The player starts again, and now gets its segments from the cache, as it would from fast peers.
        viewer.run("loadNext", { url: viewer.config.url });
        await viewer.waitUntil("it has started again", ({ currentTime }) => currentTime < 10);
        let probedNumber;
        viewer.cdn.intercept = ({ path }) => {
          const isCached =
            path.includes("chunk-stream1") && parseSegmentNumber(path) * SEGMENT_SECONDS < CACHED_SECONDS;
          if (probedNumber || !isCached) return undefined;
          probedNumber = parseSegmentNumber(path);
          return fault();
        };
        await viewer.waitUntil("it probes", () => probedNumber);
        await viewer.waitUntil(
          "it has buffered two later segments",
          ({ bufferedEnd }) => bufferedEnd > (probedNumber + 2) * SEGMENT_SECONDS - 1,
        );
        const requests = viewer.cdn.requests.filter(({ path }) => path.includes("chunk-stream1"));
        // The first request is that of the first playback.
        assert.equal(requests.filter(({ path }) => parseSegmentNumber(path) === probedNumber).length, 2);
        assert.deepEqual([viewer.state.errors, viewer.state.fatalErrors], [[], []]);
      });
    }
  }
});
