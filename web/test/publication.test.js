// A title is published again with equal playlists, while the browser's cache holds the first manifest.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { Site } from "./site/site.js";
import { encodeTitle, publishTitle } from "./site/titles.js";

const MARKER = "later publication";
const [EARLIER_DATE, LATER_DATE] = [1, 2].map((day) => ({
  "Last-Modified": new Date(Date.UTC(2020, 0, day)).toUTCString(),
}));

describe("a later publication", { skip: findSkipReason("chrome"), concurrency: 3 }, () => {
  let site, browser;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  /** Returns the edits that write MARKER into the video segment `number`. */
  async function markSegment(form, number) {
    const name = `chunk-stream0-${String(number).padStart(5, "0")}.m4s`;
    const data = await readFile(join(await encodeTitle(form), name));
    return { [name]: () => data.fill(MARKER, data.length - 100, data.length - 10) };
  }

  async function createViewer(t, config) {
    const viewer = await site.createViewer({ forgeryMarker: MARKER, ...config });
    t.after(() => viewer.dispose());
    return viewer;
  }

  /**
   * Opens the title, publishes it again with `edits`, and reopens it. The browser caches the paths of `cachedPattern`.
   * `dates` holds the Last-Modified header of each publication, which a page must ignore.
   */
  async function reopenAfterPublication(t, config, edits, { cachedPattern = /\.manifest$/, dates = [] } = {}) {
    const viewer = await createViewer(t, config);
    let date = dates[0];
    viewer.cdn.intercept = ({ path }) => ({
      headers: { "Cache-Control": cachedPattern.test(path) ? "max-age=600" : "no-store", ...date },
    });
    await publishTitle(site.cluster, config.title, { form: "short" });
    await (await viewer.open(browser)).waitForPosition(0.1);
    await viewer.page.goto("about:blank");
    await publishTitle(site.cluster, config.title, { form: "short", edits });
    date = dates[1];
    viewer.state = { errors: [], fatalErrors: [] };
    await viewer.page.goto(viewer.pageUrl);
    await viewer.waitUntil("it gets the later bytes or fails", (state) => state.forgedAppendCount || state.errors[0]);
    return viewer;
  }

  for (const [player, number, options] of [
    ["hls", 1],
    ["shaka", 1],
    ["dash", 1],
    ["videojs", 1],
    ["hls", 3],
    ["dash", 3],
    ["hls", 2, { rewrittenPlaylists: { advertHosts: [] } }],
  ]) {
    test(`player ${player} plays one that changes segment ${number}${options ? ", with a stitcher" : ""}`, async (t) => {
      const config = { player, title: `${player}-${number}`, options };
      const viewer = await reopenAfterPublication(t, config, await markSegment("short", number));
      assert.deepEqual([viewer.state.errors, viewer.state.fatalErrors], [[], []]);
      await viewer.waitForPosition(0.1);
      const requests = viewer.cdn.requests.filter(({ path }) => path.endsWith(".manifest"));
      assert.deepEqual(
        requests.map(({ headers }) => headers["cache-control"]),
        [undefined, "no-cache"],
      );
    });
  }

  test("its segments do not follow an init section of the earlier one", async (t) => {
    const edits = await markSegment("short", 1);
    const data = await readFile(join(await encodeTitle("short"), "init-stream0.m4s"));
    edits["init-stream0.m4s"] = () => Buffer.concat([data, Buffer.from("\0\0\0\x08free")]);
    const viewer = await reopenAfterPublication(t, { title: "init" }, edits, { cachedPattern: /\.manifest$|init-/ });
    assert.deepEqual([viewer.errorCodes, viewer.state.forgedAppendCount], [["integrity"], 0]);
  });

  test("it plays although its Last-Modified is earlier", async (t) => {
    const dates = [LATER_DATE, EARLIER_DATE];
    const viewer = await reopenAfterPublication(t, { title: "misdated" }, await markSegment("short", 1), { dates });
    assert.deepEqual([viewer.state.errors, viewer.state.fatalErrors], [[], []]);
  });

  for (const [name, currentDate, staleDate] of [
    ["earlier", LATER_DATE, EARLIER_DATE],
    ["equal", LATER_DATE, LATER_DATE],
    ["later", EARLIER_DATE, LATER_DATE],
    ["absent"],
  ]) {
    test(`it is not replaced from a stale edge whose Last-Modified is ${name}`, async (t) => {
      const title = `stale-${name}`;
      const viewer = await createViewer(t, { title, options: { swarm: undefined } });
      await publishTitle(site.cluster, title, { form: "short", edits: await markSegment("short", 3) });
      const staleFiles = new Map();
      for (const path of [`/${title}/chunk-stream0-00003.m4s`, `/${title}/chunkpay.manifest`])
        staleFiles.set(path, await readFile(join(viewer.cdn.directory, path)));
      await publishTitle(site.cluster, title, { form: "short" });
      // The edge answers once for the segment, and then once for the manifest.
      viewer.cdn.intercept = ({ path }) => {
        const [[stalePath, body] = []] = staleFiles;
        if (path !== stalePath) return { headers: currentDate };
        staleFiles.delete(path);
        return { body, headers: staleDate };
      };
      await viewer.open(browser);
      await viewer.waitUntil("it is past the segment", (state) => state.forgedAppendCount || state.bufferedEnd > 5.5);
      assert.deepEqual([viewer.state.forgedAppendCount, viewer.state.fatalErrors, staleFiles.size], [0, [], 0]);
    });
  }

  test("it is found although the CDN answers the first search with the earlier manifest", async (t) => {
    const viewer = await createViewer(t, { title: "expiring", options: { swarm: undefined } });
    await publishTitle(site.cluster, "expiring", { form: "short" });
    const body = await readFile(join(viewer.cdn.directory, "/expiring/chunkpay.manifest"));
    await publishTitle(site.cluster, "expiring", { form: "short", edits: await markSegment("short", 1) });
    let manifestCount = 0;
    viewer.cdn.intercept = ({ path }) =>
      path.endsWith(".manifest") && ++manifestCount <= 2
        ? { body, headers: { "Cache-Control": "no-store" } }
        : undefined;
    await viewer.open(browser);
    await viewer.waitUntil("it gets the later bytes", (state) => state.forgedAppendCount, 30_000);
    assert.equal(manifestCount, 3);
  });

  test("a mismatch is reported although the player gives up during the search for one", async (t) => {
    await publishTitle(site.cluster, "abandoned", { form: "short" });
    const viewer = await createViewer(t, { title: "abandoned", options: { swarm: undefined }, bufferSeconds: 2 });
    await (await viewer.open(browser)).waitForPosition(0.1);
    viewer.cdn.intercept = ({ path }) =>
      path.endsWith(".manifest") && viewer.page.evaluate(() => window.controller.abort());
    const loadForgery = async (url) => {
      const { signal } = (window.controller = new AbortController());
      const send = async () => ({ status: 200, url, data: new ArrayBuffer(1) });
      await window.chunkpay.load({ kind: "segment", url, headers: {}, signal, send });
    };
    // A file in another directory never comes from the page's cache.
    await viewer.page.evaluate(loadForgery, `${viewer.cdn.url}/moved/chunk-stream0-00001.m4s`);
    await viewer.waitUntil("it reports the mismatch", () => viewer.errorCodes.includes("integrity"), 20_000);
  });

  test("a viewer that finds it during playback leaves its peers, and keeps its account", async (t) => {
    await publishTitle(site.cluster, "playing", {});
    const options = { settings: { upload: true } };
    const uploader = await createViewer(t, { title: "playing", bufferSeconds: 30, options });
    await (await uploader.open(browser)).waitUntil("it has buffered", (state) => state.bufferedEnd > 25);
    await uploader.waitUntil("it is connected", ({ statistics }) => statistics?.connected);
    const viewer = await createViewer(t, { title: "playing", bufferSeconds: 10, isFunded: true });
    await (await viewer.open(browser)).waitForStatistic("spent", 1);
    uploader.run("pause");
    const { spent } = viewer.state.statistics;
    await publishTitle(site.cluster, "playing", { edits: await markSegment("simple", 46) });
    viewer.run("seek", 90);
    await viewer.waitUntil("it gets the later bytes or fails", (state) => state.forgedAppendCount || state.errors[0]);
    assert.deepEqual(viewer.state.errors, []);
    await viewer.waitUntil("it has no peer", ({ statistics }) => statistics.uploaderCount === 0);
    await viewer.waitForPosition(93);
    assert.ok(viewer.state.statistics.spent >= spent);
    assert.ok((await viewer.page.evaluate(() => window.chunkpay.getBalance())).allowance > 0);
  });
});
