// Every player and format, in every engine, against a real cluster over real WebRTC.
import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { ALLOWANCE, CHUNK_BYTES } from "./cluster.js";
import { chromium87, webkit } from "./site/engines.js";
import { FORMATS, Site } from "./site/site.js";
import { publishTitle } from "./site/titles.js";

const TRADED_BYTES = 6 * CHUNK_BYTES;
/** An uploader buffers this far, and its buyer less. */
const UPLOADER = { bufferSeconds: 80, options: { settings: { upload: true } } };

describe(
  "players and platforms",
  { skip: findSkipReason("chrome"), concurrency: Math.max(3, availableParallelism() >> 3) },
  () => {
    let site, chromium;
    let titleCount = 0;

    before(async () => {
      site = await Site.start();
      chromium = await launchBrowser("chrome", { acceptInsecureCerts: true });
    });

    after(async () => {
      await site?.stop();
      await chromium?.close();
    });

    /** Publishes a title, so that the test has a swarm to itself. */
    async function createTitle(form) {
      const title = `title-${titleCount++}`;
      await publishTitle(site.cluster, title, { form });
      return title;
    }

    /** Plays `config.title` in `browser` until it has bought from an uploader, and checks the buyer's account. */
    async function buy(browser, config) {
      const buyer = await (await site.createViewer({ ...config, bufferSeconds: 10, isFunded: true })).open(browser);
      await buyer.waitForStatistic("peerBytes", TRADED_BYTES);
      // This position is beyond the bytes from the origin, so the player has decoded bytes from the peer.
      await buyer.waitUntil(
        "it plays what it has bought",
        ({ currentTime, statistics }) => (currentTime * 1500_000) / 8 > statistics.originBytes + CHUNK_BYTES,
      );
      const { spent } = await buyer.close();
      assert.deepEqual([buyer.state.fatalErrors, buyer.state.errors], [[], []]);
      assert.ok(spent > 0);
      return buyer;
    }

    async function expectSettlement(buyer, uploaderAccount, earned) {
      const { spent } = buyer.state.statistics;
      assert.equal((await site.cluster.waitForSettlement(buyer.account)).allowance, ALLOWANCE - spent);
      assert.deepEqual([earned, (await site.cluster.run("balance", uploaderAccount)).cash], [0.9 * spent, 0.9 * spent]);
    }

    async function trade(browser, uploaderConfig, buyerConfig = uploaderConfig, form = "simple") {
      const title = await createTitle(form);
      const uploader = await (await site.createViewer({ title, ...UPLOADER, ...uploaderConfig })).open(browser);
      await uploader.waitUntil(
        "it has buffered",
        ({ bufferedEnd, statistics }) => bufferedEnd > 70 && statistics?.connected,
      );
      const buyer = await buy(browser, { title, ...buyerConfig });
      const { earned } = await uploader.close();
      assert.deepEqual([uploader.state.fatalErrors, uploader.state.errors], [[], []]);
      await expectSettlement(buyer, uploader.account, earned);
      return buyer;
    }

    for (const [player, formats] of Object.entries(FORMATS)) {
      for (const format of formats) {
        test(`player ${player} plays format ${format}, pays and earns`, () => trade(chromium, { player, format }));
      }
    }

    test("Shaka on DASH buys from hls.js on HLS", () =>
      trade(chromium, { player: "hls" }, { player: "shaka", format: "dash" }));

    test("dash.js buys byte ranges of a single file from video.js on HLS", () =>
      trade(chromium, { player: "videojs", format: "hls" }, { player: "dash" }, "single-file"));

    test("video.js buys from Shaka, on a single file with an index", () =>
      trade(chromium, { player: "shaka", format: "dash" }, { player: "videojs", format: "dash" }, "indexed"));

    test("hls.js plays, pays and earns in Firefox", { skip: findSkipReason("firefox") }, async (t) => {
      const firefox = await launchBrowser("firefox", { acceptInsecureCerts: true });
      t.after(() => firefox.close());
      assert.match((await trade(firefox, { player: "hls" })).state.userAgent, /Firefox/);
    });

    test(
      "in Chromium 87, Shaka with the classic script buys from hls.js with the module",
      { skip: chromium87.skip },
      async () => {
        const buyer = await trade(chromium87, { player: "hls" }, { player: "shaka", format: "dash", isClassic: true });
        assert.match(buyer.state.userAgent, /Chrome\/87\./);
      },
    );

    test("WebKit, which has no WebRTC here, plays verified bytes from the origin", { skip: webkit.skip }, async () => {
      const viewer = await (await site.createViewer({ title: await createTitle(), bufferSeconds: 10 })).open(webkit);
      await viewer.waitForPosition(5);
      await viewer.waitForStatistic("cacheBytes", TRADED_BYTES);
      await viewer.close();
      assert.doesNotMatch(viewer.state.userAgent, /Chrome|Firefox/);
      assert.deepEqual(viewer.state.fatalErrors, []);
    });

    for (const [player, [format]] of Object.entries(FORMATS)) {
      test(`player ${player} plays on a platform that is too old to verify`, async () => {
        const missingGlobals = [
          "AbortController",
          "BigInt",
          "fetch",
          "WebAssembly",
          "queueMicrotask",
          "RTCPeerConnection",
        ];
        const config = { title: await createTitle(), player, format, isClassic: true, missingGlobals };
        const viewer = await (await site.createViewer(config)).open(chromium);
        await viewer.waitForPosition(2);
        await viewer.close();
        assert.deepEqual(viewer.state.fatalErrors, []);
        assert.ok(!viewer.cdn.requests.some(({ path }) => path.includes("chunkpay.")));
      });
    }
  },
);
