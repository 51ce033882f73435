import assert from "node:assert/strict";
import { stat } from "node:fs/promises";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { findSkipReason, launchBrowser, Player } from "./browser.js";
import { ALLOWANCE, CHUNK_BYTES, Cluster, SEGMENT_SECONDS, waitUntil } from "./cluster.js";

describe("the player page", { skip: findSkipReason("chrome") }, () => {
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

  const waitForHeight = (player, height) =>
    player.waitUntil(`the picture has ${height} lines`, (height) => window.video.videoHeight === height, height);

  test("seeks and switches renditions, and reports playback to the gateway", async () => {
    const player = await Player.open(context, cluster, "seeker");
    for (const [seconds, height] of [
      [100, 240],
      [30, 480],
      [160, 240],
    ]) {
      await player.playFrom(seconds, `${height}p`);
      await waitForHeight(player, height);
      await player.waitForPlayback();
    }
    for (const name of ["play_seconds_total", 'bytes_total{source="origin"}', "startup_seconds_count"]) {
      await waitUntil(`${name} is reported`, async () => (await cluster.readGatewayMetric(`reported_${name}`)) > 0);
    }
    assert.deepEqual(await player.page.evaluate(() => window.errorCodes), []);
    await player.close();
  });

  test("the module caches what was read before it started, with no second download", async () => {
    const requests = [];
    const prepare = async (page) => {
      page.on("request", (request) => requests.push(`${request.url()} ${request.headers().range}`));
      // With only the first segments from the origin, the module's cache can hold nothing else.
      await page.evaluateOnNewDocument(() => {
        const open = XMLHttpRequest.prototype.open;
        XMLHttpRequest.prototype.open = function (method, url, ...rest) {
          if (/segment[1-9]/.test(url)) this.send = () => undefined;
          open.call(this, method, url, ...rest);
        };
      });
    };
    const player = await Player.open(context, cluster, "starter", { prepare });
    await player.waitForPlayback();
    const { size } = await stat(cluster.resolveOriginPath("sample", "240p", "segment0.m4s"));
    await player.waitUntil("the first segment is cached", (size) => window.statistics?.cacheBytes > size, size);
    const titleRequests = requests.filter((request) => request.includes("/titles/"));
    assert.deepEqual(titleRequests, [...new Set(titleRequests)]);
  });

  test("the viewer's and the operator's off switches stop peers with no stall and no lost token", async (t) => {
    await cluster.grantAllowance("switcher");
    const native = await cluster.startNativePeer("seeder");
    t.after(() => native.stop());
    for (let index = 0; index < 85; index++) await native.readSegment("480p", index);
    const player = await Player.open(context, cluster, "switcher");
    await player.playFrom(0);
    await player.waitForPlayback();
    await player.page.evaluate(() => {
      window.stallCount = 0;
      window.video.addEventListener("waiting", () => window.stallCount++);
    });
    const expectOriginOnly = async () => {
      await player.waitUntil("it has no peers", () => window.statistics.uploaderCount === 0);
      await player.waitForGrowth("originBytes", 2 * CHUNK_BYTES);
      const { peerBytes } = await player.getStatistics();
      await player.waitForGrowth("originBytes", 2 * CHUNK_BYTES);
      assert.equal((await player.getStatistics()).peerBytes, peerBytes);
    };

    await player.waitForGrowth("peerBytes", CHUNK_BYTES);
    await player.page.click("#use-peers");
    await expectOriginOnly();
    await player.page.click("#use-peers");
    await player.waitForGrowth("peerBytes", CHUNK_BYTES);
    await cluster.run("settings", "--rollout", 0);
    t.after(() => cluster.run("settings", "--rollout", 100));
    await expectOriginOnly();

    assert.equal(await player.page.evaluate(() => window.stallCount), 0);
    const { spent } = await player.close();
    await native.stop();
    assert.equal((await cluster.waitForSettlement("switcher")).allowance, ALLOWANCE - spent);
    assert.equal((await cluster.run("balance", "seeder")).cash, spent * 0.9);
  });

  test("uploading that one tab switches off stays off in every tab", async () => {
    const first = await Player.open(context, cluster, "consent");
    await first.page.click("#upload");
    const second = await Player.open(context, cluster, "consent");
    await second.waitUntil("it uploads", () => window.chunkpay.settings.upload);
    await first.page.click("#upload");
    await second.waitUntil("it has stopped uploading", () => !window.chunkpay.settings.upload);
    await second.page.select("#upload-cap", "3000000");
    await first.waitUntil("it has the cap", () => window.chunkpay.settings.uploadBitsPerSecond === 3_000_000);
    await first.page.reload();
    assert.equal((await first.waitUntil("it has started", () => window.hls && window.chunkpay.settings)).upload, false);
  });

  test("a stopped page uploads until its viewer switches that off", async () => {
    const player = await Player.open(context, cluster, "leaver");
    const waitForLabel = (label) =>
      player.waitUntil(label, (label) => document.getElementById("connection").textContent === label, label);
    await player.page.click("#upload");
    await player.waitForPlayback();
    await player.waitUntil(
      "it has chunks to upload",
      () => window.statistics?.connected && window.statistics.cacheBytes,
    );
    await player.page.evaluate(() => window.chunkpay.getBalance());
    await player.page.click("#stop");
    await sleep(3000);
    await waitForLabel("Stopped, still uploading");
    const switchedAt = performance.now();
    await player.page.click("#upload");
    await waitForLabel("Stopped");
    assert.ok(performance.now() - switchedAt < 25_000, "the page has waited for its periodic frame");
    await assert.rejects(
      player.page.evaluate(() => window.chunkpay.getBalance()),
      /closed/,
    );
    assert.deepEqual(await player.page.evaluate(() => window.errorCodes), []);
  });

  test("the next title plays with the viewer's switches, which then apply to it", async () => {
    await Promise.all(["series1", "series2"].map((title) => cluster.publishSample(title)));
    const player = await Player.open(context, cluster, "follower", { title: "series1" });
    await player.page.click("#upload");
    await player.waitUntil("it is connected", () => window.statistics?.connected);
    await player.page.click("#next");
    await player.waitUntil("it caches the next title", () => window.statistics?.cacheBytes > 0);
    await player.waitForPlayback();
    const readState = () => [
      window.hls.url,
      new URLSearchParams(location.search).get("title"),
      window.chunkpay.settings.upload,
    ];
    assert.deepEqual(await player.page.evaluate(readState), [
      `${cluster.originUrl}/titles/series2/master.m3u8`,
      "series2",
      true,
    ]);
    await player.page.click("#upload");
    assert.deepEqual(await player.page.evaluate(() => [window.chunkpay.settings.upload, window.errorCodes]), [
      false,
      [],
    ]);
    await player.close();
  });

  test("two tabs of one account earn, and a later tab redeems what both left in their wallets", async (t) => {
    const tabs = [];
    // In a shared swarm, a payer's join may also fund the other tab, and a killed payer cannot release that chain.
    for (const title of ["first", "second"]) {
      await cluster.publishSample(title);
      const tab = await Player.open(context, cluster, "twin", { title });
      // The second tab starts with the switch that the first one set.
      if (tabs.length === 0) await tab.page.click("#upload");
      await tab.bufferInterval(40, 100);
      // This request carries the announcement, which would otherwise wait for the periodic frame.
      await tab.page.evaluate(() => window.chunkpay.getBalance());
      tabs.push({ tab, title });
    }
    const earnings = await Promise.all(
      tabs.map(async ({ tab, title }) => {
        await cluster.grantAllowance(`payer-${title}`);
        const payer = await cluster.watchTitle(title, `payer-${title}`);
        t.after(() => payer.stop());
        // Once the pair is open, the tab loses its gateway, and so cannot redeem.
        await tab.page.evaluate(() => {
          const send = RTCDataChannel.prototype.send;
          RTCDataChannel.prototype.send = function (data) {
            WebSocket.prototype.send = () => undefined;
            send.call(this, data);
          };
        });
        // The tracker moves the start of an announced interval forward in real time.
        for (let index = 60 / SEGMENT_SECONDS; payer.getStatus().spent === 0; index++) {
          await payer.readSegment("480p", index);
          await sleep(SEGMENT_SECONDS * 1000); // The pace of a player.
        }
        // A payer that survived would submit its last token for the tab.
        await payer.stop("SIGKILL");
        await tab.waitUntil("it has earned", () => window.statistics.earned > 0);
        await sleep(3000); // The wallet is saved each second, and no event marks that.
        return (await tab.getStatistics()).earned;
      }),
    );
    for (const { tab } of tabs) await tab.page.close();
    assert.equal((await cluster.run("balance", "twin")).cash, 0);

    const laterTab = await Player.open(context, cluster, "twin");
    const expectedCash = earnings[0] + earnings[1];
    await waitUntil(
      `twin has ${expectedCash}`,
      async () => (await cluster.run("balance", "twin")).cash === expectedCash,
    );
    for (const { title } of tabs) await cluster.waitForSettlement(`payer-${title}`);
    await laterTab.waitUntil("one wallet remains", async () => {
      const waitForResult = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
      const database = await waitForResult(indexedDB.open("chunkpay"));
      return (await waitForResult(database.transaction("wallets").objectStore("wallets").count())) === 1;
    });
    await laterTab.close();
  });
});
