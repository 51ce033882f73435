// What a page sends to the service, as a proxy in front of its gateway sees it.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { ALLOWANCE, CHUNK_BYTES, waitUntil } from "./cluster.js";
import { GatewayProxy } from "./site/gateway-proxy.js";
import { Site } from "./site/site.js";
import { publishTitle } from "./site/titles.js";

const EPISODES = ["episode1", "episode2", "episode3"];

describe("a page's connection", { skip: findSkipReason("chrome"), concurrency: 4 }, () => {
  let site, browser;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    await Promise.all([...EPISODES, "alone", "outage", "capped"].map((name) => publishTitle(site.cluster, name)));
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  /** Returns a viewer, yet to be opened, whose `gatewayUrl` is its own proxy. */
  async function createProxiedViewer(t, config) {
    const [proxy, viewer] = await Promise.all([
      GatewayProxy.start(site.cluster),
      site.createViewer({ bufferSeconds: 10, ...config }),
    ]);
    t.after(() => viewer.dispose().then(() => proxy.stop()));
    viewer.config.options.swarm.gatewayUrl = proxy.url;
    return { proxy, viewer };
  }

  /** Keeps the page from reaching the gateways of the directory directly. */
  const restrictToProxy = ({ viewer, proxy }) =>
    (viewer.config.options.swarm.socketUrl = `${proxy.url.replace("https", "wss")}/v1/connect`);

  const describeUploader = (title, settings) => ({
    title,
    bufferSeconds: 80,
    options: { settings: { upload: true, ...settings } },
  });
  const waitForBuffer = (uploader) =>
    uploader.waitUntil("it has buffered", ({ bufferedEnd, statistics }) => bufferedEnd > 70 && statistics?.connected);

  async function openViewer(t, config) {
    const viewer = await site.createViewer(config);
    t.after(() => viewer.dispose());
    return viewer.open(browser);
  }

  test("three titles in a row", async (t) => {
    const uploaders = await Promise.all(EPISODES.map((title) => openViewer(t, describeUploader(title))));
    await Promise.all(uploaders.map(waitForBuffer));
    const spentByAccount = new Map();
    const playEpisodes = async (t, config, command) => {
      const { proxy, viewer } = await createProxiedViewer(t, { title: EPISODES[0], isFunded: true, ...config });
      await viewer.open(browser);
      if (config.connectsFirst) {
        await waitUntil(
          "it has connected",
          () => proxy.sockets.size === 1 && viewer.page.evaluate(() => !!window.startPlayback),
        );
        assert.deepEqual(viewer.cdn.requests, []);
        await viewer.page.evaluate(() => window.startPlayback());
      }
      for (const title of EPISODES) {
        if (title !== EPISODES[0]) viewer.run(command, { title, url: viewer.config.url.replace(EPISODES[0], title) });
        await viewer.waitUntil(
          `it has paid for ${title}`,
          ({ statisticsByTitle }) => statisticsByTitle?.[title]?.spent > 0,
        );
      }
      viewer.run("close");
      await viewer.waitUntil("it is closed", ({ isClosed }) => isClosed);
      const spent = EPISODES.reduce((total, title) => total + viewer.state.statisticsByTitle[title].spent, 0);
      assert.equal(proxy.sockets.size, 1);
      viewer.run("disconnect");
      await waitUntil("it has disconnected", () => proxy.sockets.size === 0);
      assert.deepEqual([proxy.requests, viewer.state.errors, viewer.state.fatalErrors], [["/v1/connect"], [], []]);
      spentByAccount.set(viewer.account, spent);
      t.diagnostic(`${proxy.frames.length} frames`);
    };
    await t.test("use one WebSocket and no other request, each in a new player", (t) =>
      playEpisodes(t, {}, "replacePlayer"),
    );
    await t.test("use one WebSocket in one player", (t) => playEpisodes(t, { player: "shaka" }, "loadNext"));
    await t.test("use the WebSocket that the page opened before Play", (t) =>
      playEpisodes(t, { connectsFirst: true }, "replacePlayer"),
    );
    await Promise.all(uploaders.map((uploader) => uploader.close()));
    for (const [account, spent] of spentByAccount) {
      assert.equal((await site.cluster.waitForSettlement(account)).allowance, ALLOWANCE - spent);
    }
  });

  test("a title that closes while it uploads during an outage delays no other, and is paid afterwards", async (t) => {
    const { proxy, viewer: uploader } = await createProxiedViewer(t, describeUploader("outage"));
    restrictToProxy({ proxy, viewer: uploader });
    await waitForBuffer(await uploader.open(browser));
    const payer = await openViewer(t, { title: "outage", isFunded: true, bufferSeconds: 10 });
    await uploader.waitForStatistic("earned", 1);
    proxy.setDown(true);
    await uploader.waitUntil("it has lost its gateway", ({ statistics }) => !statistics.connected);
    await uploader.waitForStatistic("earned", uploader.state.statistics.earned + 1);
    await uploader.page.evaluate(() => void (window.closing = window.chunkpay.close()));
    uploader.run("replacePlayer", { title: "alone", url: uploader.config.url.replace("outage", "alone") });
    await uploader.waitUntil(
      "the next title has started",
      ({ statisticsByTitle, currentTime }) => statisticsByTitle.alone && currentTime > 0,
    );
    await uploader.page.evaluate(() => window.closing);
    const { spent } = await payer.close();

    proxy.setDown(false);
    assert.equal((await site.cluster.waitForSettlement(payer.account)).allowance, ALLOWANCE - spent);
    const { cash } = await site.cluster.run("balance", uploader.account);
    assert.deepEqual([cash, uploader.state.statisticsByTitle.outage.earned], [0.9 * spent, 0.9 * spent]);
  });

  test("another account gets neither the connection nor the balance, and a destroyed player keeps none", async (t) => {
    const { proxy, viewer } = await createProxiedViewer(t, { title: "alone", isFunded: true });
    await viewer.open(browser);
    await viewer.waitUntil("it is connected", ({ statistics }) => statistics?.connected);
    const { token } = await site.cluster.run("login-token", "successor");
    await site.cluster.run("deposit", "successor", 700, "--class", "allowance");
    const allowances = await viewer.page.evaluate(
      async ({ options, url }, token) => {
        const { Chunkpay } = await import("/dist/index.js");
        const createTitle = (account, token) =>
          new Chunkpay({ ...options, titleUrl: url, swarm: { ...options.swarm, account, login: () => token } });
        const readAllowance = async (chunkpay) => (await chunkpay.getBalance()).allowance;
        window.player.destroy();
        const interrupted = createTitle("successor", token);
        const rejection = interrupted.getBalance().catch(({ code }) => code);
        await interrupted.close();
        const titles = [createTitle("successor", token), createTitle("successor", token)];
        const results = [await rejection, ...(await Promise.all(titles.map(readAllowance)))];
        await Promise.all(titles.map((chunkpay) => chunkpay.close()));
        return [...results, await readAllowance(createTitle(options.swarm.account, options.swarm.token))];
      },
      viewer.config,
      token,
    );
    assert.deepEqual(allowances, ["closed", 700, 700, ALLOWANCE]);
    await waitUntil("one connection remains", () => proxy.sockets.size === 1);
    assert.deepEqual([proxy.requests, viewer.state.errors], [Array(4).fill("/v1/connect"), []]);
  });

  test("a title renews the token of a connection that has not yet logged in, if that lacks the title", async (t) => {
    const { proxy, viewer } = await createProxiedViewer(t, { title: "alone", connectsFirst: true });
    restrictToProxy({ proxy, viewer });
    const { swarm } = viewer.config.options;
    swarm.earlyToken = (await site.cluster.run("login-token", viewer.account, "--titles", "capped")).token;
    proxy.setDown(true);
    await viewer.open(browser);
    await waitUntil(
      "it has dialed",
      () => proxy.requests.length > 0 && viewer.page.evaluate(() => !!window.startPlayback),
    );
    await viewer.page.evaluate(() => window.startPlayback());
    await viewer.waitUntil("its session has started", ({ statistics }) => statistics);
    proxy.setDown(false);
    await waitUntil("it sends the title's token", () => proxy.frames.some(({ data }) => data.includes(swarm.token)));
  });

  test("the upload cap limits the bytes that a page sends", async (t) => {
    const capBitsPerSecond = 1_000_000;
    const uploader = await openViewer(t, describeUploader("capped", { uploadBitsPerSecond: capBitsPerSecond }));
    await waitForBuffer(uploader);
    await uploader.page.evaluate((capBitsPerSecond) => {
      // The level of a bucket that the sent bytes fill, and that drains at the rate of the cap.
      let [excessBytes, sentAtMs] = [0, 0];
      window.maxExcessBytes = 0;
      const send = RTCDataChannel.prototype.send;
      RTCDataChannel.prototype.send = function (data) {
        excessBytes =
          Math.max(excessBytes - ((performance.now() - sentAtMs) * capBitsPerSecond) / 8000, 0) + data.length;
        [sentAtMs, window.maxExcessBytes] = [performance.now(), Math.max(window.maxExcessBytes, excessBytes)];
        send.call(this, data);
      };
    }, capBitsPerSecond);
    await openViewer(t, { title: "capped", isFunded: true, bufferSeconds: 10 });
    await uploader.waitForStatistic("uploadedBytes", CHUNK_BYTES);
    const excessBytes = await uploader.page.evaluate(() => window.maxExcessBytes);
    assert.ok(excessBytes < CHUNK_BYTES / 4, `a burst exceeded the cap by ${excessBytes} bytes`);
  });

  for (const browserName of ["chrome", "firefox"]) {
    test(
      `${browserName} logs in without Sec-WebSocket-Protocol, which a proxy may log or drop`,
      { skip: findSkipReason(browserName) },
      async (t) => {
        const { proxy, viewer } = await createProxiedViewer(t, { title: "alone", isFunded: true });
        const ownBrowser = await launchBrowser(browserName, { acceptInsecureCerts: true });
        t.after(() => ownBrowser.close());
        restrictToProxy({ proxy, viewer });
        proxy.droppedHeaders = ["sec-websocket-protocol"];
        await viewer.open(ownBrowser);
        await viewer.waitUntil("it is connected", ({ statistics }) => statistics?.connected);
        assert.equal(proxy.subprotocolCount, 0);
        proxy.requests = [];
        proxy.sockets.forEach((socket) => socket.destroy());
        await waitUntil("it has reconnected", () => proxy.requests.length > 0);
        assert.equal((await viewer.page.evaluate(() => window.chunkpay.getBalance())).allowance, ALLOWANCE);
        assert.deepEqual(proxy.requests, ["/v1/connect"]);
      },
    );
  }
});
