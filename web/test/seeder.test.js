import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { basename, join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { findSkipReason, launchBrowser, openTab } from "./browser.js";
import { Cluster, SEGMENT_SECONDS, waitUntil, WEB_DIRECTORY } from "./cluster.js";

const PAGE = `<video muted></video><script src="/hls.js"></script>`;

async function serveLibrary(request, response) {
  const name = basename(request.url);
  const path = join(WEB_DIRECTORY, name === "hls.js" ? "node_modules/hls.js/dist" : "dist", name);
  response.setHeader("Content-Type", name ? "text/javascript" : "text/html");
  response.end(name ? await readFile(path).catch(() => "") : PAGE);
}

describe("a page's Seeder", { skip: findSkipReason("chrome") }, () => {
  let cluster, browser, server;

  before(async () => {
    cluster = await Cluster.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    server = createServer(serveLibrary).listen(0, "127.0.0.1");
    await once(server, "listening");
  });

  after(async () => {
    await browser?.close();
    server?.close();
    await cluster?.stop();
  });

  /** Returns a tab that has `seeder`, and `options` for a player of the same account. */
  async function openSeeder(account, settings) {
    const page = await openTab(await browser.createBrowserContext());
    await page.goto(`http://127.0.0.1:${server.address().port}/`);
    const { token } = await cluster.run("login-token", account);
    const titlesUrl = `${cluster.originUrl}/titles/`;
    const options = { titlesUrl, publisherKey: cluster.publisherKey, settings: { upload: true, ...settings } };
    await page.evaluate(
      async (options, swarm, token) => {
        window.library = await import("/index.js");
        window.options = { ...options, swarm: { ...swarm, login: () => token } };
        window.seeder = new window.library.Seeder(window.options);
      },
      options,
      { gatewayUrl: cluster.gatewayUrls[0], account },
      token,
    );
    return page;
  }

  const getStatistics = (page) => page.evaluate(() => window.seeder.getStatistics());

  /** Plays the start of the title in a native peer until `page` has earned, and checks the ledger. */
  async function expectEarnings(page, account) {
    await cluster.grantAllowance(`${account}-viewer`);
    const native = await cluster.startNativePeer(`${account}-viewer`, "--upload-mbit", "0");
    for (let index = 0; native.getStatus().spent < 400; index++) {
      assert.ok(index < 20, "the native peer played 20 segments without buying 4 chunks");
      await native.readSegment("480p", index);
      await sleep(SEGMENT_SECONDS * 1000); // The pace of a player.
    }
    const { spent } = await native.stop();
    await page.evaluate(() => window.seeder.close());
    const [{ earned, titles }, { cash }] = [await getStatistics(page), await cluster.run("balance", account)];
    assert.deepEqual({ earned, cash, titles }, { earned: spent * 0.9, cash: spent * 0.9, titles: [] });
    await page.close();
  }

  test("keeps serving a title after its player has closed", async () => {
    const page = await openSeeder("alice", { serveEarlierTitles: true });
    await page.evaluate(() => {
      const { library, options, Hls } = window;
      window.chunkpay = new library.Chunkpay({ ...options, title: "sample", titleUrl: `${options.titlesUrl}sample/` });
      window.chunkpay.on("statistics", (statistics) => (window.statistics = statistics));
      window.hls = new Hls({ ...window.chunkpay.hlsConfig, maxBufferLength: 60 });
      window.chunkpay.attach(window.hls);
      window.hls.loadSource(`${options.titlesUrl}sample/480p/index.m3u8`);
      window.hls.attachMedia(document.querySelector("video"));
    });
    const isBuffered = () => window.hls.mainForwardBufferInfo?.end >= 60 && window.statistics?.connected;
    await waitUntil("a minute is buffered", () => page.evaluate(isBuffered));
    await page.evaluate(() => {
      window.hls.destroy();
      return window.chunkpay.close();
    });
    assert.deepEqual((await getStatistics(page)).titles, ["sample"]);
    await expectEarnings(page, "alice");
  });

  test("fetches a premiere only with consent, and serves it while the page's timers stand still", async () => {
    const { tracks } = await cluster.run(
      "publish",
      cluster.resolveOriginPath("sample"),
      "--name",
      "sample",
      "--premium",
      "720p/index.m3u8",
    );
    const track = tracks.findIndex(({ name }) => name === "480p/index.m3u8");
    const premiere = { title: "sample", release_at: new Date(Date.now() + 30_000), track, chunk_count: 60, share: 1 };
    await writeFile(cluster.resolveOriginPath("premieres.json"), JSON.stringify([premiere]));
    const page = await openSeeder("bob", { seed: true, metered: true });
    await sleep(3000);
    assert.deepEqual((await getStatistics(page)).titles, []);

    await page.evaluate(() => {
      Object.defineProperty(document, "hidden", { value: true });
      const { setTimeout } = window;
      window.setTimeout = (callback, delayMs) => setTimeout(callback, delayMs + 3600_000);
      window.seeder.updateSettings({ metered: false });
    });
    await waitUntil("the premiere is fetched", async () => (await getStatistics(page)).fetchedBytes > 0);
    await expectEarnings(page, "bob");
  });

  test("gives a player of the page the chunks that it holds", async () => {
    const page = await openSeeder("carol", { serveEarlierTitles: true });
    const playTitle = () =>
      page.evaluate(async () => {
        const { library, options, Hls } = window;
        const chunkpay = new library.Chunkpay({ ...options, title: "sample", titleUrl: `${options.titlesUrl}sample/` });
        await chunkpay.getBalance();
        const hls = new Hls({ ...chunkpay.hlsConfig, maxBufferLength: 20, maxMaxBufferLength: 20 });
        chunkpay.attach(hls);
        hls.loadSource(`${options.titlesUrl}sample/480p/index.m3u8`);
        hls.attachMedia(document.querySelector("video"));
        while (!(hls.mainForwardBufferInfo?.end >= 19)) await new Promise((resolve) => setTimeout(resolve, 100));
        hls.destroy();
        await chunkpay.close();
      });
    await playTitle();
    const paths = [];
    page.on("request", (request) => paths.push(new URL(request.url()).pathname));
    await playTitle();
    assert.deepEqual(
      paths.filter((path) => /segment[0-7]\.m4s/.test(path)),
      [],
    );
    await page.close();
  });
});
