// dash.js raises the quality only once it has a sample of the throughput.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { Site } from "./site/site.js";
import { HEIGHTS, publishTitle } from "./site/titles.js";

describe("dash.js with segments that arrive at once", { skip: findSkipReason("chrome"), concurrency: 2 }, () => {
  let site, browser;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    await publishTitle(site.cluster, "small", { form: "small-ladder" });
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  for (const query of ["", "?signature=1"]) {
    test(`measures each, and leaves the lowest rendition, if chunkpay adds ${query ? "a" : "no"} query`, async (t) => {
      const dashConfig = { streaming: { abr: { initialBitrate: { video: 1 } } } };
      const viewer = await site.createViewer({ title: "small", player: "dash", bufferSeconds: 6, dashConfig });
      t.after(() => viewer.dispose());
      viewer.config.options.titleUrl = viewer.config.url + query;
      // dash.js takes a response within 10 ms for one from a cache.
      viewer.cdn.latencyMs = 20;
      viewer.cdn.intercept = ({ url }) =>
        url.endsWith(query) ? { headers: { "Timing-Allow-Origin": "*" } } : { status: 403 };
      await viewer.open(browser);
      const countVideoRequests = () =>
        viewer.cdn.requests.filter(({ path, status }) => status === 200 && /chunk-stream[01]/.test(path)).length;
      await viewer.waitUntil("it has requested 5 segments", () => countVideoRequests() >= 5);
      const sampleCount = await viewer.page.evaluate(() => window.player.getRawThroughputData("video").length);
      assert.ok(sampleCount >= 4, `dash.js has ${sampleCount} samples`);
      await viewer.waitUntil("it plays the higher rendition", ({ videoHeight }) => videoHeight === HEIGHTS[1]);
    });
  }
});
