// A probe of the origin's bandwidth goes through the player's own loader, and its failure must not reach the player.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { CHUNK_BYTES } from "./cluster.js";
import { FORMATS, Site } from "./site/site.js";
import { parseSegmentNumber, publishTitle, TITLE_SECONDS } from "./site/titles.js";

const SEGMENT_SECONDS = 2;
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
    // An uploader starts with few slots, so each player has a title and an uploader of its own.
    const startUploader = async (title) => {
      await publishTitle(site.cluster, title, { form: "ladder", edits });
      const uploader = await site.createViewer({
        title,
        bufferSeconds: TITLE_SECONDS,
        hlsConfig: { startLevel: 0, abrBandWidthUpFactor: 0 },
        options: { settings: { upload: true } },
      });
      await uploader.open(browser);
      await uploader.waitUntil(
        "it has buffered the title",
        ({ bufferedEnd, statistics }) => bufferedEnd > TITLE_SECONDS - 1 && statistics?.connected,
      );
    };
    await Promise.all(Object.keys(FORMATS).map(startUploader));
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
        const viewer = await site.createViewer({
          title: player,
          player,
          isFunded: true,
          bufferSeconds: 12,
          ...config,
        });
        t.after(() => viewer.dispose());
        viewer.cdn.bitsPerSecond = 3.5e6;
        await (await viewer.open(browser)).waitForStatistic("peerBytes", 24 * CHUNK_BYTES);
        let probedNumber;
        viewer.cdn.intercept = ({ path }) => {
          if (probedNumber || !path.includes("chunk-stream1")) return undefined;
          probedNumber = parseSegmentNumber(path);
          return fault();
        };
        await viewer.waitUntil("it probes", () => probedNumber);
        await viewer.waitUntil(
          "it has buffered two later segments",
          ({ bufferedEnd }) => bufferedEnd > Math.min((probedNumber + 2) * SEGMENT_SECONDS, TITLE_SECONDS) - 1,
        );
        const requests = viewer.cdn.requests.filter(({ path }) => path.includes("chunk-stream1"));
        assert.equal(requests.filter(({ path }) => parseSegmentNumber(path) === probedNumber).length, 1);
        assert.deepEqual([viewer.state.errors, viewer.state.fatalErrors], [[], []]);
      });
    }
  }
});
