// How a page loads its manifest and its module, and where its requests go after a failure.
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, cp, readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { findSkipReason, launchBrowser } from "./browser.js";
import { ADD_CLONE, awaitSteering, isSecondHost, signUris } from "./site/chains.js";
import { GatewayProxy } from "./site/gateway-proxy.js";
import { Site } from "./site/site.js";
import { encodeTitle, parseSegmentNumber, publishTitle } from "./site/titles.js";

const MARKER = "first publication";
const THUMBNAIL_COUNT = 300;

describe("a page's loading", { skip: findSkipReason("chrome"), concurrency: 4 }, () => {
  let site, browser;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    const titles = {
      short: {},
      cloned: { edits: ADD_CLONE },
      keyed: {
        edits: {
          "media_0.m3u8": (text) =>
            text.replace("#EXTINF", '#EXT-X-KEY:METHOD=AES-128,URI="https://keys.invalid/k"\n$&'),
        },
      },
      signed: { edits: { "master.m3u8": signUris, "media_0.m3u8": signUris, "media_1.m3u8": signUris } },
    };
    await Promise.all(
      Object.entries(titles).map(([name, title]) => publishTitle(site.cluster, name, { form: "short", ...title })),
    );
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  async function createViewer(t, config) {
    const viewer = await site.createViewer({ title: "short", ...config });
    t.after(() => viewer.dispose());
    return viewer;
  }

  test("a title that is published again before Play gets no chunk of the first publication", async (t) => {
    const first = await mkdtemp(join(site.cluster.directory, "title-"));
    await cp(await encodeTitle("simple"), first, { recursive: true });
    for (let number = 1; number <= 50; number++) {
      const path = join(first, `chunk-stream0-${String(number).padStart(5, "0")}.m4s`);
      const data = await readFile(path);
      await writeFile(path, data.fill(MARKER, data.length - 100, data.length - 10));
    }
    await site.cluster.publish(first, "film");
    const openUploader = async () => {
      const uploader = await createViewer(t, {
        title: "film",
        bufferSeconds: 80,
        // With peers, it would wait for the other viewers of the title, and buffer only as fast as it plays.
        options: { settings: { upload: true, originOnly: true } },
      });
      await (
        await uploader.open(browser)
      ).waitUntil("it has buffered", ({ bufferedEnd, statistics }) => bufferedEnd > 70 && statistics);
      await uploader.page.evaluate(() => window.chunkpay.updateSettings({ originOnly: false }));
      await uploader.waitUntil("it is connected", ({ statistics }) => statistics.connected);
      return uploader;
    };
    const oldUploader = await openUploader();
    const viewer = await createViewer(t, {
      title: "film",
      player: "shaka",
      isFunded: true,
      forgeryMarker: MARKER,
      bufferSeconds: 10,
      // The playlist is withheld for as long as the second uploader needs to buffer.
      shakaConfig: { manifest: { retryParameters: { timeout: 0, connectionTimeout: 0, stallTimeout: 0 } } },
    });
    // The playlist arrives after the session has started, and after the second publication.
    let releasePlaylist;
    const published = new Promise((resolve) => (releasePlaylist = resolve));
    viewer.cdn.intercept = ({ path }) => path.endsWith("master.m3u8") && published;
    await (await viewer.open(browser)).waitUntil("it is connected", ({ statistics }) => statistics?.connected);
    await publishTitle(site.cluster, "film", { edits: { "master.m3u8": (text) => `${text}\n` } });
    await openUploader();
    releasePlaylist();
    await viewer.waitUntil("it buys", ({ statistics }) => statistics.spent > 0);
    await viewer.waitForPosition(viewer.state.currentTime + 2);
    assert.deepEqual([viewer.state.forgedAppendCount, oldUploader.state.statistics.earned], [0, 0]);
  });

  for (const player of ["hls", "videojs"]) {
    test(`player ${player} plays a title that is published again while its old manifest is cached`, async (t) => {
      const viewer = await createViewer(t, { player, title: `cached-${player}` });
      viewer.cdn.intercept = ({ path }) =>
        path.endsWith(".manifest") && { headers: { "Cache-Control": "max-age=600" } };
      await publishTitle(site.cluster, `cached-${player}`, { form: "short" });
      await (await viewer.open(browser)).waitForPosition(0.1);
      await publishTitle(site.cluster, `cached-${player}`, { form: "advert" });
      await viewer.page.goto("about:blank");
      await viewer.page.goto(viewer.pageUrl);
      await viewer.waitUntil(
        "it plays or fails",
        ({ videoHeight, fatalErrors }) => videoHeight === 90 || fatalErrors.length > 0,
      );
      assert.deepEqual([viewer.state.errors, viewer.state.fatalErrors], [[], []]);
    });
  }

  /** Opens a title, publishes it again with `edits`, and opens it again with the first manifest in the cache. */
  async function reopenAfterPublication(t, title, edits) {
    const viewer = await createViewer(t, { title });
    viewer.cdn.intercept = ({ path }) => ({
      headers: { "Cache-Control": path.endsWith(".manifest") ? "max-age=600" : "no-store" },
    });
    await publishTitle(site.cluster, title, { form: "short" });
    await (await viewer.open(browser)).waitForPosition(0.1);
    await publishTitle(site.cluster, title, { form: "short", edits });
    await viewer.page.goto("about:blank");
    await viewer.page.goto(viewer.pageUrl);
    return viewer;
  }

  test("a cached manifest is replaced if a new publication keeps only the top playlist", async (t) => {
    const addLine = (text) => `${text}\n`;
    const viewer = await reopenAfterPublication(t, "equal-top", { "media_0.m3u8": addLine, "media_1.m3u8": addLine });
    const isPlaying = () => viewer.page.evaluate(() => document.querySelector("video").currentTime > 1);
    await viewer.waitUntil("it plays or fails", ({ errors }) => errors.length > 0 || isPlaying());
    assert.deepEqual(viewer.state.errors, []);
  });

  test("a title with a base URL and many auxiliary files plays", async (t) => {
    const viewer = await createViewer(t, { title: "thumbnails", player: "dash" });
    const thumbnails = `<AdaptationSet contentType="image" mimeType="image/jpeg">
      <SegmentTemplate media="thumbnail-$Number$.jpg" timescale="${THUMBNAIL_COUNT}" duration="12"/>
      <Representation id="thumbnails" bandwidth="1000" width="96" height="54">
      <EssentialProperty schemeIdUri="http://dashif.org/thumbnail_tile" value="1x1"/></Representation></AdaptationSet>`;
    const edits = Object.fromEntries(
      Array.from({ length: THUMBNAIL_COUNT }, (_, index) => [`thumbnail-${index + 1}.jpg`, () => "image"]),
    );
    edits["main.mpd"] = (text) =>
      text
        .replace("<Period", `<BaseURL>${viewer.cdn.url}/thumbnails/</BaseURL>$&`)
        .replace("</Period>", `${thumbnails}$&`);
    await publishTitle(site.cluster, "thumbnails", { form: "short", edits, flags: ["--playlist", "main.mpd"] });
    await (
      await viewer.open(browser)
    ).waitUntil("it plays or fails", ({ currentTime, errors }) => currentTime > 0.1 || errors.length > 0);
    assert.deepEqual(viewer.state.errors, []);
  });

  test("a host that only a steering manifest names gets no credentials, whatever it returns", async (t) => {
    const viewer = await createViewer(t, { title: "cloned", hasHooks: true });
    const isAltered = (request) => isSecondHost(request) && parseSegmentNumber(request.path) === 3;
    viewer.cdn.intercept = awaitSteering(
      isSecondHost,
      (request) => isAltered(request) && { alter: (data) => data.reverse() },
    );
    await viewer.open(browser);
    // Only the page's refresh of the browser's cache lacks the player's header.
    await viewer.waitUntil("it repeats the request", () =>
      viewer.cdn.requests.some((request) => isAltered(request) && !request.headers["x-player"]),
    );
    for (const request of viewer.cdn.requests.filter(({ path }) => !path.endsWith(".json")))
      assert.equal("x-prepared" in request.headers, !isSecondHost(request), request.url);
  });

  test("a broken connection is no refusal on a CDN that signs each URL", async (t) => {
    const viewer = await createViewer(t, { title: "signed" });
    viewer.config.url += "?signature=master";
    let resetEndsAt;
    viewer.cdn.intercept = ({ url, path }) => {
      if (url.includes("&")) return { status: 403 };
      // The browser itself repeats a request that is reset on a reused connection.
      return path.includes("stream0-00002") && Date.now() < (resetEndsAt ??= Date.now() + 500) && { isReset: true };
    };
    await (await viewer.open(browser)).waitForPosition(3);
    assert.deepEqual(viewer.errorCodes, ["failed"]);
  });

  for (const player of ["hls", "videojs"]) {
    test(`player ${player} plays after an outage of the manifest that lasts 20 minutes by its clock`, async (t) => {
      const viewer = await createViewer(t, { player });
      viewer.cdn.intercept = ({ path }) => path.endsWith(".manifest") && { status: 503 };
      await viewer.open(browser);
      for (let round = 1; round <= 4; round++) {
        await viewer.waitUntil(
          "it reports the outage",
          ({ errors, fatalErrors }) => errors.length >= 2 * round || fatalErrors.length > 0,
        );
        await viewer.page.evaluate(() => {
          const now = performance.now.bind(performance);
          performance.now = () => now() + 300_000;
        });
      }
      viewer.cdn.intercept = () => undefined;
      await viewer.waitUntil(
        "it plays or fails",
        ({ currentTime, fatalErrors }) => currentTime > 0.1 || fatalErrors.length > 0,
      );
      assert.deepEqual(viewer.state.fatalErrors, []);
    });
  }

  test("a stitched playlist gets no range of a verified segment that the publisher has not made", async (t) => {
    const viewer = await createViewer(t, { options: { rewrittenPlaylists: { advertHosts: [] } } });
    await (await viewer.open(browser)).waitForPosition(0.1);
    const loadRange = async (url, range) => {
      const send = async ({ url, headers }) => {
        const response = await fetch(url, { headers });
        return { status: response.status, url, data: await response.arrayBuffer() };
      };
      const { signal } = new AbortController();
      const headers = { Range: `bytes=${range}` };
      return (await window.chunkpay.load({ kind: "segment", url, headers, signal, send })).data.byteLength;
    };
    const name = "chunk-stream0-00001.m4s";
    const data = await readFile(join(await encodeTitle("short"), name));
    const [size, indexStart] = [data.length, data.indexOf("sidx") - 4];
    const sizesByRange = {
      ...{ "100-100": 0, "0-0": 0, "0-62": 0, "100-223": 0, "100-": 0, [`${size - 1}-${size + 62}`]: 0 },
      ...{ "0-": size, [`0-${size - 1}`]: size, "0-375": 376, [`${indexStart}-${indexStart + 43}`]: 44 },
    };
    for (const [range, expected] of Object.entries(sizesByRange))
      assert.equal(
        await viewer.page.evaluate(loadRange, new URL(name, viewer.config.url).href, range),
        expected,
        range,
      );
  });

  test("a stitched MPD keeps no URL that a player could load by itself from an unlisted host", async (t) => {
    const viewer = await createViewer(t, { options: { rewrittenPlaylists: { advertHosts: ["ads.invalid"] } } });
    await (await viewer.open(browser)).waitForPosition(0.1);
    const filterMpd = async (text, url) => {
      const send = async () => ({ status: 200, url, data: new TextEncoder().encode(text).buffer });
      const { signal } = new AbortController();
      const { data } = await window.chunkpay.load({ kind: "playlist", url, headers: {}, signal, send });
      return new TextDecoder().decode(data).replace(/^<\?xml.*\n/, "");
    };
    const chaining = 'SupplementalProperty schemeIdUri="urn:mpeg:dash:chaining:2016"';
    const formatOverlay = (background) =>
      `<EventStream><Event><OverlayEvent uri="//ads.invalid/a.png">${background}</OverlayEvent></Event></EventStream>`;
    for (const [content, expected = content] of [
      [`<${chaining} value="https://ads.invalid/a.mpd"/>`],
      ['<EssentialProperty schemeIdUri="http://dashif.org/thumbnail_tile" value="10x1"/>'],
      [
        '<EssentialProperty schemeIdUri="urn:mpeg:dash:urlparam:2014"><UrlQueryInfo queryString="a=/"/></EssentialProperty>',
      ],
      [formatOverlay("<Background>red</Background>")],
      [`<${chaining} value="https://other.invalid/a.mp4"/>`, `<${chaining}/>`],
      [`<${chaining} value="/a.mp4"/>`, `<${chaining}/>`],
      [
        '<EssentialProperty schemeIdUri="a" b="data:,"><c/></EssentialProperty>',
        '<EssentialProperty schemeIdUri="a"/>',
      ],
      ['<Period xlink:href="a.xml"/>'],
      [formatOverlay('<Insert xlink:href="a.xml"/>'), formatOverlay("<Insert/>")],
      ["<Label/><NextVideo>https://other.invalid/a.mp4</NextVideo>", "<Label/>"],
      [`<Label/>${formatOverlay("<Background>url(//other.invalid/b.png)</Background>")}`, "<Label/>"],
    ])
      assert.equal(
        await viewer.page.evaluate(filterMpd, `<MPD>${content}</MPD>`, viewer.config.url),
        `<MPD>${expected}</MPD>`,
      );
  });

  for (const [name, title, expectedCodes] of [
    ["a stitched playlist cannot add a key to a clear title", "short", ["failed", "not_listed"]],
    ["a stitched playlist of an encrypted title may have its own key URI", "keyed", []],
  ]) {
    test(name, async (t) => {
      const viewer = await createViewer(t, { title, options: { rewrittenPlaylists: { advertHosts: [] } } });
      const { cdn, config } = viewer;
      [config.options.titleUrl, config.url] = [config.url, `${cdn.url}/stitched.m3u8`];
      const body = `#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-KEY:METHOD=AES-128,URI="false.key",IV=0x${"01".repeat(16)}
#EXT-X-MAP:URI="${title}/init-stream0.m4s"\n#EXTINF:2,\n${title}/chunk-stream0-00001.m4s\n#EXT-X-ENDLIST\n`;
      const plans = { "/stitched.m3u8": { body }, "/false.key": { body: "0".repeat(16) } };
      // An outage of a signed playlist, which outlasts the first retries, must not count as its absence.
      let failureCount = 0;
      cdn.intercept = ({ path }) =>
        path === "/short/media_0.m3u8" && ++failureCount <= 4 ? { status: 503 } : plans[path];
      await viewer.open(browser);
      const isKeyRequested = () => cdn.requests.some(({ path }) => path === "/false.key");
      await viewer.waitUntil(
        "it requests the key or fails",
        () => isKeyRequested() || viewer.errorCodes.includes("not_listed"),
      );
      assert.deepEqual([viewer.errorCodes, isKeyRequested()], [expectedCodes, expectedCodes.length === 0]);
    });
  }

  test("a page plays from the origin while the first address of its only gateway name hangs", async (t) => {
    // Chromium resolves localhost to ::1 and 127.0.0.1, in this order.
    const proxy = await GatewayProxy.start(site.cluster);
    const { port } = new URL(proxy.url);
    const sockets = [];
    const hungServer = createServer((socket) => sockets.push(socket.on("error", () => undefined)));
    const stopHungServer = () => (hungServer.close(), sockets.forEach((socket) => socket.destroy()));
    t.after(() => (stopHungServer(), proxy.stop()));
    try {
      await once(hungServer.listen(port, "::1"), "listening");
    } catch (error) {
      return t.skip(`cannot listen on [::1]:${port}: ${error.code}`);
    }
    const viewer = await createViewer(t);
    Object.assign(viewer.config.options.swarm, {
      gatewayUrl: `https://localhost:${port}`,
      socketUrl: `wss://localhost:${port}/v1/connect`,
    });
    await viewer.open(browser);
    await viewer.waitUntil(
      "it dials again or connects",
      ({ statistics }) => sockets.length > 1 || statistics?.connected,
    );
    assert.deepEqual(proxy.requests, []);
    await viewer.waitForPosition(viewer.state.currentTime + 1);
    assert.deepEqual(viewer.state.fatalErrors, []);
    // The second address works, as the page finds once the first refuses connections.
    stopHungServer();
    await viewer.waitUntil("it is connected", ({ statistics }) => statistics?.connected);
  });

  /** Opens a viewer whose first request for the module breaks, or else hangs. */
  async function openWithFailingModule(t, isBroken) {
    const viewer = await createViewer(t);
    viewer.prepareTab = (page) =>
      page.evaluateOnNewDocument((isBroken) => {
        const { fetch } = window;
        window.fetch = (url, init) => {
          if (!String(url).endsWith(".wasm") || window.hasModuleFailed) return fetch(url, init);
          window.hasModuleFailed = true;
          return new Promise((_, reject) => {
            if (isBroken) reject(new TypeError("network error"));
            init?.signal?.addEventListener("abort", () => reject(init.signal.reason));
          });
        };
      }, isBroken);
    await viewer.open(browser);
    await viewer.waitUntil("it requests the module", () => viewer.page.evaluate(() => window.hasModuleFailed));
    return viewer;
  }

  test("a download of the module that breaks is repeated", async (t) => {
    const viewer = await openWithFailingModule(t, true);
    await viewer.waitUntil(
      "it connects or fails",
      ({ statistics, errors }) => statistics?.connected || errors.length > 0,
    );
    assert.deepEqual(viewer.state.errors, []);
  });

  test("a download of the module that hangs is repeated", async (t) => {
    const viewer = await openWithFailingModule(t, false);
    await viewer.waitUntil("it is connected", ({ statistics }) => statistics?.connected);
  });

  test("close does not wait for a download of the module that hangs", async (t) => {
    const viewer = await openWithFailingModule(t, false);
    const closing = viewer.page.evaluate(() => window.chunkpay.close().then(() => "closed"));
    assert.equal(await Promise.race([closing, sleep(15_000, "waiting", { ref: false })]), "closed");
  });
});
