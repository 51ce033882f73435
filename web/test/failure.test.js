import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { findSkipReason, launchBrowser, Player } from "./browser.js";
import { Cluster } from "./cluster.js";

describe("a page whose origin, peers or platform fail", { skip: findSkipReason("chrome") }, () => {
  let cluster, browser, context;

  before(async () => {
    cluster = await Cluster.start();
    browser = await launchBrowser("chrome");
  });
  beforeEach(async () => (context = await browser.createBrowserContext()));
  afterEach(() => context.close());
  after(async () => {
    await browser?.close();
    await cluster?.stop();
  });

  /** Records the path and SHA-256 of each fragment that hls.js receives from now on. */
  const recordFragments = (player) =>
    player.page.evaluate(() => {
      const Loader = window.hls.config.fLoader;
      const load = Loader.prototype.load;
      window.fragments = [];
      Loader.prototype.load = function (loaderContext, config, callbacks) {
        const onSuccess = (response, ...rest) => {
          const path = new URL(response.url).pathname.replace("/titles/", "");
          window.fragments.push(
            crypto.subtle.digest("SHA-256", response.data).then((hash) => [path, [...new Uint8Array(hash)]]),
          );
          callbacks.onSuccess(response, ...rest);
        };
        load.call(this, loaderContext, config, { ...callbacks, onSuccess });
      };
    });

  const getFragments = (player) => player.page.evaluate(() => Promise.all(window.fragments));

  /** Changes a file on the origin until the end of test `t`. */
  const alterFile = async (t, path, alter) => {
    const filePath = cluster.resolveOriginPath("sample", path);
    const original = await readFile(filePath);
    t.after(() => writeFile(filePath, original));
    await writeFile(filePath, alter(Buffer.from(original)));
  };

  for (const path of ["master.m3u8", "audio/index.m3u8"]) {
    test(`never plays an altered ${path}`, async (t) => {
      await alterFile(t, path, (text) =>
        text.toString().replace(/240p|segment1\./, (name) => (name === "240p" ? "480p" : "segment2.")),
      );
      const player = await Player.open(context, cluster, "viewer");
      await player.waitUntil("it reports the alteration", () => window.errorCodes.includes("integrity"));
      assert.equal(await player.page.evaluate(() => window.video.currentTime), 0);
    });
  }

  test("never gets a segment that the origin altered", async (t) => {
    await alterFile(t, "480p/segment30.m4s", (data) => data.fill(data.at(-1) ^ 1, data.length - 1));
    const player = await Player.open(context, cluster, "viewer");
    await recordFragments(player);
    await player.playFrom(54);
    await player.waitUntil("it reports the alteration", () => window.errorCodes.includes("integrity"));
    const paths = (await getFragments(player)).map(([path]) => path);
    assert.ok(paths.includes("sample/480p/segment29.m4s") && !paths.includes("sample/480p/segment30.m4s"), `${paths}`);
  });

  test("never plays an altered first segment, which precedes the module", async (t) => {
    for (const rendition of ["240p", "480p"]) {
      await alterFile(t, `${rendition}/segment0.m4s`, (data) => data.fill(data.at(-1) ^ 1, data.length - 1));
    }
    const player = await Player.open(context, cluster, "viewer");
    await player.waitUntil("it reports the alteration", () => window.errorCodes.includes("integrity"));
    assert.equal(await player.page.evaluate(() => window.video.getVideoPlaybackQuality().totalVideoFrames), 0);
  });

  test("plays and seeks without the module, and still verifies", async (t) => {
    await alterFile(t, "480p/segment30.m4s", (data) => data.fill(data.at(-1) ^ 1, data.length - 1));
    const prepare = (page) => page.evaluateOnNewDocument(() => delete window.WebAssembly);
    const player = await Player.open(context, cluster, "viewer", { prepare });
    await player.waitForPlayback();
    await player.waitUntil("it reports the module", () => window.errorCodes.includes("wasm_unavailable"));
    await recordFragments(player);
    await player.page.evaluate(() =>
      window.hls.on(
        "hlsError",
        (_, { details, frag }) => details === "fragLoadError" && (window.failedIndex ??= frag.sn),
      ),
    );
    await player.playFrom(54);
    await player.waitUntil("the altered segment fails", () => window.failedIndex === 30);
    const paths = (await getFragments(player)).map(([path]) => path);
    assert.ok(paths.includes("sample/480p/segment29.m4s") && !paths.includes("sample/480p/segment30.m4s"), `${paths}`);
  });

  test("plays if WebCrypto lacks Ed25519", async () => {
    const prepare = (page) =>
      page.evaluateOnNewDocument(() => (crypto.subtle.importKey = () => Promise.reject(new Error("not supported"))));
    const player = await Player.open(context, cluster, "viewer", { prepare });
    await player.waitForPlayback();
    assert.deepEqual(await player.page.evaluate(() => window.errorCodes), []);
    await player.close();
  });

  test("neither gets nor pays for chunks that a peer altered", async () => {
    await cluster.grantAllowance("victim");
    const cheater = await Player.open(context, cluster, "cheater");
    await cheater.page.evaluate(() => {
      const send = RTCDataChannel.prototype.send;
      RTCDataChannel.prototype.send = function (data) {
        // The smallest piece of a chunk has 1 KiB.
        if (data.length > 1000) data[1000] ^= 1;
        send.call(this, data);
      };
    });
    await cheater.page.click("#upload");
    await cheater.bufferInterval(40, 90);
    const victim = await Player.open(context, cluster, "victim");
    await recordFragments(victim);
    await victim.playFrom(40);
    await victim.waitUntil("it has received altered bytes", () => window.statistics?.peerBytes > 0);
    // The altered chunk is at most this far ahead of the picture.
    await victim.page.evaluate(() => (window.video.playbackRate = 4));
    await victim.waitForPlayback(24);
    const fragments = await getFragments(victim);
    assert.ok(fragments.length >= 12);
    for (const [path, hash] of fragments) {
      const expected = createHash("sha256").update(await readFile(cluster.resolveOriginPath(path)));
      assert.deepEqual(Buffer.from(hash), expected.digest(), path);
    }
    assert.equal((await victim.close()).spent, 0);
  });

  for (const [name, expectedCode, breakPlatform] of [
    ["WebRTC", "webrtc_unavailable", () => delete window.RTCPeerConnection],
    ["IndexedDB", "wallet_unavailable", () => Object.defineProperty(window, "indexedDB", { value: undefined })],
    [
      "a gateway",
      "gateway_unreachable",
      () => {
        delete window.WebSocket;
        const fetch = window.fetch;
        window.fetch = (url, init) =>
          /directory/.test(url) ? Promise.reject(new TypeError("offline")) : fetch(url, init);
      },
    ],
  ]) {
    test(`plays from the origin without ${name}`, async () => {
      const prepare = (page) => page.evaluateOnNewDocument(breakPlatform);
      const player = await Player.open(context, cluster, "viewer", { prepare });
      await player.waitForPlayback();
      await player.waitUntil(`it reports ${expectedCode}`, (code) => window.errorCodes.includes(code), expectedCode);
      await player.close();
    });
  }

  test("plays from the origin without funds, and uploads only once its link is not metered", async () => {
    await cluster.grantAllowance("funded");
    const prepare = (page) =>
      page.evaluateOnNewDocument(() => {
        Object.defineProperty(navigator, "connection", {
          value: Object.assign(new EventTarget(), { type: "cellular" }),
        });
      });
    const uploader = await Player.open(context, cluster, "mobile", { prepare });
    await uploader.page.click("#upload");
    await uploader.bufferInterval(20, 150);
    const funded = await Player.open(context, cluster, "funded");
    await funded.playFrom(20);
    await funded.waitForPlayback(8);
    assert.equal((await funded.getStatistics()).peerBytes, 0);

    await uploader.page.evaluate(() =>
      Object.assign(navigator.connection, { type: "wifi" }).dispatchEvent(new Event("change")),
    );
    const unfunded = await Player.open(context, cluster, "unfunded");
    await unfunded.playFrom(20);
    await Promise.all([funded.waitForGrowth("peerBytes", 1), unfunded.waitForPlayback(8)]);
    assert.equal((await unfunded.close()).peerBytes, 0);
  });
});
