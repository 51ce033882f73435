// Pairs that outlast a change of title.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { ALLOWANCE } from "./cluster.js";
import { Site } from "./site/site.js";
import { publishTitle } from "./site/titles.js";

/** Each player, with the command of its page that starts the next title. */
const CASES = [
  ["hls", "replacePlayer"],
  ["hls", "replacePlayerLater"],
  ["shaka", "loadNext"],
  ["dash", "loadNext"],
  ["videojs", "loadNext"],
];

describe("a change of title", { skip: findSkipReason("chrome"), concurrency: 3 }, () => {
  let site, browser;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  /** Returns an uploader and a downloader that has paid it for the first of two episodes. */
  async function startSeries(t, name, player) {
    const [first, second] = [`${name}-first`, `${name}-second`];
    await Promise.all([first, second].map((title) => publishTitle(site.cluster, title)));
    const openViewer = async (config) => {
      const viewer = await site.createViewer({ title: first, ...config });
      t.after(() => viewer.dispose());
      viewer.startSecond = (command) =>
        viewer.run(command, { title: second, url: viewer.config.url.replace(first, second) });
      return viewer.open(browser);
    };
    const options = { nextTitle: second };
    const uploader = await openViewer({
      player,
      bufferSeconds: 80,
      options: { ...options, settings: { upload: true } },
    });
    await uploader.waitUntil(
      "it has buffered",
      ({ bufferedEnd, statistics }) => bufferedEnd > 70 && statistics?.connected,
    );
    const downloader = await openViewer({ player, isFunded: true, bufferSeconds: 10, options });
    await downloader.waitForStatistic("spent", 1);
    return { first, second, uploader, downloader };
  }

  for (const [player, command] of CASES) {
    test(`keeps the pair and its chain in ${player}, with ${command}`, async (t) => {
      const { first, second, uploader, downloader } = await startSeries(
        t,
        `${player}-${command}`.toLowerCase(),
        player,
      );
      uploader.startSecond(command);
      await uploader.waitUntil(
        "it holds the second episode",
        ({ statisticsByTitle }) => statisticsByTitle[second]?.cacheBytes > 0,
      );
      downloader.startSecond(command);
      await downloader.waitUntil(
        "it has bought the second episode",
        ({ statisticsByTitle }) => statisticsByTitle[second]?.peerBytes > 0,
      );
      await downloader.close();
      await uploader.close();

      const { statisticsByTitle, errors, fatalErrors } = downloader.state;
      assert.deepEqual([statisticsByTitle[second].offerCount, errors, fatalErrors], [0, [], []]);
      const spent = statisticsByTitle[first].spent + statisticsByTitle[second].spent;
      assert.equal((await site.cluster.waitForSettlement(downloader.account)).allowance, ALLOWANCE - spent);
    });
  }

  for (const [name, isAwaited] of [
    ["during", false],
    ["after", true],
  ]) {
    test(`the off switch ${name} the hand-over ends the earlier title's uploads`, async (t) => {
      const { uploader, downloader } = await startSeries(t, `switch-${name}`, "hls");
      await uploader.page.evaluate(async (isAwaited) => {
        const handingOver = window.chunkpay.handOver();
        if (isAwaited) await handingOver;
        window.chunkpay.updateSettings({ upload: false });
      }, isAwaited);
      // The hand-over itself would last for 30 s.
      await downloader.waitUntil(
        "it has no uploader",
        ({ statistics }) => statistics.uploaderCount + statistics.standbyCount === 0,
        20_000,
      );
    });
  }
});
