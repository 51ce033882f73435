// A page plays premium for as long as the ledger says, whatever its clock, its storage and its cookies hold.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser, shiftClock } from "./browser.js";
import { Site } from "./site/site.js";
import { HEIGHTS, HIGH_ESTIMATE, publishTitle } from "./site/titles.js";

const HOUR_MS = 3_600_000;
const [STANDARD_HEIGHT, PREMIUM_HEIGHT] = HEIGHTS.slice(1);

const isPremiumSegment = ({ path }) => path.includes("chunk-stream2");
const readToken = ({ url, headers }) => /entitlement=([\w-]+)/.exec(`${url} ${headers.cookie}`)?.[1];
const readExpiryMs = (token) => 1000 * Number(Buffer.from(token, "base64url").readBigInt64LE(16));

describe("a page's entitlement", { skip: findSkipReason("chrome"), concurrency: 4 }, () => {
  let site, browser;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    await publishTitle(site.cluster, "premium", { form: "ladder", flags: ["--premium", "media_2.m3u8"] });
    const splitSet = (text) => {
      const [opening] = /<AdaptationSet[^>]*>/.exec(text);
      return text.replace('<Representation id="2"', `</AdaptationSet>${opening.replace('id="0"', 'id="9"')}$&`);
    };
    // The premium rendition's average is below the peak of the best free one.
    const addAverages = (text) =>
      text.replace(/BANDWIDTH=(\d+)/g, (match, peak) => `${match},AVERAGE-BANDWIDTH=${peak >> 2}`);
    const edits = { "main.mpd": splitSet, "master.m3u8": addAverages };
    await publishTitle(site.cluster, "split", { form: "ladder", edits, flags: ["--premium", "media_2.m3u8"] });
    // dash.js cannot tell these two AdaptationSets apart.
    const removeIds = (text) =>
      splitSet(text)
        .replace(/<AdaptationSet id="\d+"/g, "<AdaptationSet")
        .replace(/avc1\.\w+/g, "avc1.42c00d");
    await publishTitle(site.cluster, "no-ids", {
      form: "ladder",
      edits: { "main.mpd": removeIds },
      flags: ["--premium", "media_2.m3u8"],
    });
    // dash.js chooses the track of a later period by the codec of the first one.
    const addPeriod = (text) =>
      splitSet(text)
        .replace('<AdaptationSet id="0"', '$& selectionPriority="2"')
        .replace(/avc1\.\w+/g, "avc1.42c00d")
        .replace(/(<Representation id="2"[^>]*)42c00d/, "$142c01f")
        .replace(
          /<Period[^]*<\/Period>/,
          (period) => period + period.replace(/<Period[^>]*>/, '<Period id="1" start="PT50S">'),
        );
    await publishTitle(site.cluster, "periods", {
      form: "ladder",
      edits: { "main.mpd": addPeriod },
      flags: ["--premium", "media_2.m3u8"],
    });
    await publishTitle(site.cluster, "free", { form: "short" });
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  /** Returns a viewer, yet to be opened, whose CDN serves premium for each unexpired token but its `revokedToken`. */
  async function createViewer(t, { clockOffsetMs = 0, ...config } = {}) {
    const viewer = await site.createViewer({ title: "premium", bufferSeconds: 6, ...HIGH_ESTIMATE, ...config });
    t.after(() => viewer.dispose());
    viewer.prepareTab = (page) => page.evaluateOnNewDocument(shiftClock, clockOffsetMs);
    viewer.cdn.intercept = (request) => {
      const token = readToken(request);
      const isValid = token && token !== viewer.revokedToken && Date.now() < readExpiryMs(token);
      return isPremiumSegment(request) && !isValid && { status: 403 };
    };
    await site.cluster.run("deposit", viewer.account, 1_000_000);
    return viewer;
  }

  const waitForHeight = (viewer, height) =>
    viewer.waitUntil(`the picture has ${height} lines`, ({ videoHeight }) => videoHeight === height);

  async function buyPremium(viewer) {
    await viewer.waitForPosition(0.1);
    return (await viewer.page.evaluate(() => window.chunkpay.spend("quality", 500_000))).entitlement;
  }

  for (const [name, options] of [
    ["with peers", {}],
    ["without peers", { settings: { originOnly: true } }],
    ["in a cookie", { entitlementIn: "cookie" }],
  ]) {
    test(`works on a device whose clock is 2 hours fast, ${name}`, async (t) => {
      const viewer = await (await createViewer(t, { clockOffsetMs: 2 * HOUR_MS, options })).open(browser);
      await buyPremium(viewer);
      await waitForHeight(viewer, PREMIUM_HEIGHT);
    });
  }

  test("ends by the service's clock on a device whose clock is 2 hours slow, without peers", async (t) => {
    // A rendition that the player never requests cannot be refused.
    const config = { hlsConfig: { startLevel: 0 }, options: { settings: { originOnly: true } } };
    const viewer = await createViewer(t, { clockOffsetMs: -2 * HOUR_MS, ...config });
    await (await viewer.open(browser)).waitUntil("it is connected", ({ statistics }) => statistics?.connected);
    const grant = await viewer.page.evaluate(async (amount) => {
      window.player.loadLevel = 0;
      return (await window.chunkpay.spend("quality", amount)).entitlement;
    }, 1000);
    await viewer.waitUntil("premium has ended", () => viewer.page.evaluate(() => !window.chunkpay.entitlement));
    assert.deepEqual([Date.now() >= grant.expiresAtMs, viewer.state.errors], [true, []]);
  });

  for (const [player, clockOffsetMs] of [
    ["dash", 0],
    ["dash", -2 * HOUR_MS],
    ["hls", 0],
  ]) {
    test(`ends without a refused request in player ${player}, with a clock offset of ${clockOffsetMs} ms`, async (t) => {
      const viewer = await (await createViewer(t, { player, clockOffsetMs })).open(browser);
      await viewer.waitUntil("it is connected", ({ statistics }) => statistics?.connected);
      await site.cluster.run("grant-quality", viewer.account, "22s", "--reference", viewer.account);
      const { qualityExpiresAtMs } = await viewer.page.evaluate(() => window.chunkpay.getQuote());
      await viewer.waitUntil("it loads premium", () => viewer.cdn.requests.some(isPremiumSegment));
      // A slow link leaves each request less time.
      viewer.cdn.intercept = (request) =>
        isPremiumSegment(request) && Date.now() > qualityExpiresAtMs - 3000 && { status: 403 };
      await viewer.waitUntil("premium has ended", () => Date.now() > qualityExpiresAtMs + 2000);
      await waitForHeight(viewer, STANDARD_HEIGHT);
      assert.deepEqual(
        [viewer.cdn.requests.filter(({ status }) => status === 403), viewer.state.fatalErrors],
        [[], []],
      );
    });
  }

  /** Returns a viewer that has come back after the end of its entitlement, with a clock that is 2 hours slow. */
  async function revisitWithSlowClock(t, player, preparePage) {
    const viewer = await (await createViewer(t, { player })).open(browser);
    const expiresAtMs = await viewer.waitUntil("it has stored an entitlement", async () => {
      await viewer.waitForPosition(0.1);
      return viewer.page.evaluate(async () => (await window.chunkpay.spend("quality", 5000)).entitlement?.expiresAtMs);
    });
    await viewer.page.goto("about:blank");
    await viewer.waitUntil("premium has ended", () => Date.now() > expiresAtMs + 1000);
    await viewer.page.evaluateOnNewDocument(shiftClock, -2 * HOUR_MS);
    // The playlist follows the read of the storage, as it does behind a real network.
    viewer.cdn.latencyMs = 300;
    [viewer.cdn.requests.length, viewer.state.currentTime] = [0, 0];
    if (preparePage) await viewer.page.evaluateOnNewDocument(preparePage);
    await viewer.page.goto(viewer.pageUrl);
    return viewer;
  }

  for (const player of ["dash", "shaka"]) {
    test(`is not used by player ${player} after its end, at a later visit with a clock that is 2 hours slow`, async (t) => {
      const viewer = await revisitWithSlowClock(t, player);
      await viewer.waitUntil("it requests video", () =>
        viewer.cdn.requests.some(({ path }) => /chunk-stream[012]/.test(path)),
      );
      assert.deepEqual(
        viewer.cdn.requests.filter(isPremiumSegment).map(({ path }) => path),
        [],
      );
      await viewer.waitForPosition(1);
    });
  }

  for (const player of ["dash", "shaka", "hls", "videojs"]) {
    test(`is given up by player ${player} at a refusal, if the clock is slow and no gateway answers`, async (t) => {
      const viewer = await revisitWithSlowClock(t, player, () => {
        const { fetch } = window;
        window.fetch = (input, init) =>
          init?.method === "HEAD" ? Promise.reject(new TypeError("unreachable")) : fetch(input, init);
        WebSocket.prototype.send = () => undefined;
      });
      await viewer.waitUntil("it is refused", () => viewer.cdn.requests.some(({ status }) => status === 403));
      await viewer.waitForPosition(1);
      assert.deepEqual([viewer.state.videoHeight < PREMIUM_HEIGHT, viewer.state.fatalErrors], [true, []]);
    });
  }

  test("ends without an error in a player that is paused on a premium rendition", async (t) => {
    const viewer = await (await createViewer(t)).open(browser);
    await viewer.waitUntil("it is connected", ({ statistics }) => statistics?.connected);
    await site.cluster.run("grant-quality", viewer.account, "15s", "--reference", viewer.account);
    const { qualityExpiresAtMs } = await viewer.page.evaluate(() => window.chunkpay.getQuote());
    await waitForHeight(viewer, PREMIUM_HEIGHT);
    viewer.run("pause");
    // A gateway visits each viewer every 8 s.
    await viewer.waitUntil("premium has ended", () => Date.now() > qualityExpiresAtMs + 9000);
    assert.deepEqual([viewer.state.errors, viewer.state.fatalErrors], [[], []]);
  });

  for (const [name, title, refusedPattern] of [
    ["the playlist of a free rendition", "premium", /media_0/],
    ["a free segment", "premium", /chunk-stream0/],
    ["a title without premium", "free", /init-stream0/],
  ]) {
    test(`is not sent after a refusal of ${name}`, async (t) => {
      const viewer = await (await createViewer(t, { hlsConfig: { startLevel: 1 } })).open(browser);
      await viewer.waitForPosition(0.1);
      await viewer.page.evaluate(() => void (window.player.loadLevel = 1));
      await buyPremium(viewer);
      Object.assign(viewer.config, {
        url: `${viewer.cdn.url}/${title}/master.m3u8`,
        hlsConfig: { autoStartLoad: false },
      });
      viewer.config.options.title = title;
      await viewer.page.reload();
      const isReady = () => window.chunkpay?.entitlement && window.player.levels.length > 0;
      await viewer.waitUntil("it has the stored entitlement", () => viewer.page.evaluate(isReady));
      viewer.cdn.intercept = ({ path }) => refusedPattern.test(path) && { status: 403 };
      await viewer.page.evaluate(() => {
        window.player.startLevel = window.player.loadLevel = 0;
        window.player.startLoad();
      });
      await viewer.waitUntil("it reports the refusal", () => viewer.errorCodes.includes("origin_forbidden"));
      assert.deepEqual(
        viewer.cdn.requests.filter((request) => request.status === 403 && readToken(request)).map(({ url }) => url),
        [],
      );
    });
  }

  for (const choosesFree of [false, true]) {
    test(`keeps dash.js with ${choosesFree ? "the viewer's track" : "premium"} in the next period`, async (t) => {
      const viewer = await (await createViewer(t, { player: "dash", title: "periods" })).open(browser);
      await waitForHeight(viewer, STANDARD_HEIGHT);
      await viewer.page.evaluate(() => document.querySelector("video").pause());
      await viewer.waitUntil("it is connected", ({ statistics }) => statistics?.connected);
      await site.cluster.run("grant-quality", viewer.account, "1h", "--reference", viewer.account);
      await viewer.page.evaluate(() => window.chunkpay.getQuote());
      const getTrackIndex = () => viewer.page.evaluate(() => window.player.getCurrentTrackFor("video")?.index);
      await viewer.waitUntil("it selects the premium track", async () => (await getTrackIndex()) === 1);
      if (choosesFree)
        await viewer.page.evaluate(() => window.player.setCurrentTrack(window.player.getTracksFor("video")[0]));
      await viewer.page.evaluate(() => {
        window.player.seek(52);
        window.player.play();
      });
      await viewer.waitForPosition(53);
      assert.equal(await getTrackIndex(), choosesFree ? 0 : 1);
    });
  }

  for (const title of ["split", "no-ids"]) {
    test(`moves dash.js into an AdaptationSet that is all premium, and out of it, in the title ${title}`, async (t) => {
      const viewer = await (await createViewer(t, { player: "dash", title })).open(browser);
      await waitForHeight(viewer, STANDARD_HEIGHT);
      await viewer.waitUntil("it is connected", ({ statistics }) => statistics?.connected);
      await site.cluster.run("grant-quality", viewer.account, "22s", "--reference", viewer.account);
      await viewer.page.evaluate(() => window.chunkpay.getQuote());
      await waitForHeight(viewer, PREMIUM_HEIGHT);
      await waitForHeight(viewer, STANDARD_HEIGHT);
      assert.deepEqual([viewer.state.errors, viewer.state.fatalErrors], [[], []]);
    });
  }

  for (const player of ["shaka", "videojs"]) {
    test(`is not needed in player ${player} for a free rendition whose peak exceeds the premium average`, async (t) => {
      const viewer = await (await createViewer(t, { player, title: "split" })).open(browser);
      await waitForHeight(viewer, STANDARD_HEIGHT);
      assert.deepEqual(viewer.state.errors, []);
    });
  }

  for (const [name, advertIds, premium] of [
    ["reuses the title's IDs", [0, 1, 2], "main.mpd#2"],
    ["renumbers the title's period", [0], "main.mpd#2 period=1"],
  ]) {
    test(`removes only the premium rendition of a stitched MPD whose advert ${name}`, async (t) => {
      const options = { rewrittenPlaylists: { advertHosts: ["ads.invalid"] } };
      const title = `stitched-${advertIds.length}`;
      await publishTitle(site.cluster, title, {
        form: "ladder",
        flags: ["--playlist", "main.mpd", "--premium", premium],
      });
      const viewer = await createViewer(t, { player: "dash", title, options });
      const representations = advertIds.map((id) => `<Representation id="${id}" bandwidth="${id + 1}000"/>`);
      // dash.js skips a period without a duration, so it requests nothing from this host.
      const period = `<Period id="advert" duration="PT0S"><BaseURL>http://ads.invalid/</BaseURL>
        <AdaptationSet mimeType="video/mp4">${representations.join("")}</AdaptationSet></Period>`;
      const { intercept } = viewer.cdn;
      viewer.cdn.intercept = (request) =>
        request.path.endsWith(".mpd")
          ? { alter: (data) => `${data}`.replace("<Period", `${period}$&`) }
          : intercept(request);
      await (await viewer.open(browser)).waitUntil("it plays", ({ videoHeight }) => videoHeight);
      const listBitrates = () => [
        window.player.getRepresentationsByType("video").map(({ bandwidth }) => bandwidth),
        window.chunkpay.lockedRenditions.map(({ bitsPerSecond }) => bitsPerSecond),
      ];
      assert.deepEqual(await viewer.page.evaluate(listBitrates), [[400e3, 1500e3], [4000e3]]);
    });
  }

  test("goes with the probe of video.js for a SegmentBase", async (t) => {
    await publishTitle(site.cluster, "indexed", {
      form: "indexed",
      flags: ["--premium", "main.mpd#0", "--premium", "main.mpd#1"],
    });
    const viewer = await createViewer(t, { player: "videojs", format: "dash", title: "indexed" });
    let releasePlaylist;
    const purchase = new Promise((resolve) => (releasePlaylist = resolve));
    viewer.cdn.intercept = (request) =>
      request.path.endsWith(".mpd")
        ? purchase
        : request.path.endsWith("video.mp4") && !readToken(request) && { status: 403 };
    await (await viewer.open(browser)).waitUntil("it is connected", ({ statistics }) => statistics?.connected);
    await viewer.page.evaluate(() => window.chunkpay.spend("quality", 500_000));
    releasePlaylist();
    await viewer.waitForPosition(0.1);
    assert.deepEqual(viewer.state.errors, []);
  });

  test("is replaced by the ledger's of the same length, as after its key was retired", async (t) => {
    const viewer = await (await createViewer(t)).open(browser);
    const entitlement = await buyPremium(viewer);
    viewer.revokedToken = `${entitlement.token.slice(0, -8)}AAAAAAAA`;
    await viewer.page.evaluate(
      async (account, stored) => {
        const request = indexedDB.open("chunkpay");
        await new Promise((resolve) => (request.onsuccess = resolve));
        const transaction = request.result.transaction("entitlements", "readwrite");
        transaction.objectStore("entitlements").put(stored, account);
        await new Promise((resolve) => (transaction.oncomplete = resolve));
      },
      viewer.account,
      { ...entitlement, token: viewer.revokedToken },
    );
    await viewer.page.reload();
    await viewer.waitUntil("it has the ledger's token", () =>
      viewer.page.evaluate((token) => window.chunkpay?.entitlement?.token === token, entitlement.token),
    );
  });

  for (const isDisconnected of [true, false]) {
    test(`leaves no cookie ${isDisconnected ? "after disconnect" : "to the next account"}`, async (t) => {
      const viewer = await (await createViewer(t, { options: { entitlementIn: "cookie" } })).open(browser);
      const readCookie = () => viewer.page.evaluate(() => document.cookie);
      const { token } = await buyPremium(viewer);
      assert.equal(await readCookie(), `chunkpay_entitlement=${token}`);
      if (isDisconnected) {
        viewer.run("close");
        viewer.run("disconnect");
      } else {
        Object.assign(viewer.config.options.swarm, {
          account: "next",
          token: (await site.cluster.run("login-token", "next")).token,
        });
        await viewer.page.reload();
      }
      await viewer.waitUntil("the cookie is deleted", async () => (await readCookie()) === "");
    });
  }
});
