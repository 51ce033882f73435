// What pages report of their playback, as a gateway exports it.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { CHUNK_BYTES, waitUntil, WEB_DIRECTORY } from "./cluster.js";
import { Site } from "./site/site.js";
import { parseSegmentNumber, publishTitle, TITLE_SECONDS } from "./site/titles.js";

const PLATFORMS = { hls: "hls.js", shaka: "shaka", dash: "dash.js", videojs: "video.js" };
const [BITS_PER_SECOND, LATE_SEGMENT, MIN_STALL_SECONDS] = [1_500_000, 6, 2];

/** Returns a function that reads the counters of one group and platform, after `viewer` has sent a frame. */
function createMetricReader({ cluster }, viewer, group, platform) {
  return async (name, label = "") => {
    await viewer.page.evaluate(() => window.chunkpay.getBalance().catch(() => undefined));
    const labels = [`group="${group}",network="other",platform="${platform}"`, label].filter(Boolean).join();
    return cluster.readGatewayMetric(`playback_${name}_total{${labels}}`);
  };
}

describe("playback reports", { skip: findSkipReason("chrome") }, () => {
  let site, browser, firefox;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    await publishTitle(site.cluster, "simple");
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
    await firefox?.close();
  });

  test("count the bytes through a relay, in each browser", async (t) => {
    const server = spawn("go", ["run", "../test/turnserver"], { cwd: WEB_DIRECTORY, stdio: ["pipe", "pipe", 2] });
    t.after(() => server.stdin.end());
    const urls = `${await once(server.stdout, "data")}`.trim();
    const open = async (ownBrowser, config, swarm) => {
      const viewer = await site.createViewer({ title: "simple", ...config });
      t.after(() => viewer.dispose());
      Object.assign(viewer.config.options.swarm, swarm);
      return viewer.open(ownBrowser);
    };
    const relayOnly = { relayOnly: true, iceServers: [{ urls, username: "viewer", credential: "password" }] };
    const uploaderConfig = { bufferSeconds: TITLE_SECONDS, options: { settings: { upload: true } } };
    if (!findSkipReason("firefox")) firefox = await launchBrowser("firefox", { acceptInsecureCerts: true });
    // Each case has a platform of its own, and so its own counters.
    for (const [ownBrowser, player, uploaderSwarm, downloaderSwarm] of [
      [browser, "hls", {}, relayOnly],
      [browser, "shaka", relayOnly, {}],
      [firefox ?? browser, "videojs", relayOnly, {}],
    ]) {
      const uploader = await open(browser, uploaderConfig, uploaderSwarm);
      await uploader.waitUntil(
        "it has buffered the title",
        ({ bufferedEnd, statistics }) => bufferedEnd > TITLE_SECONDS - 1 && statistics?.connected,
      );
      const viewer = await open(ownBrowser, { player, isFunded: true, bufferSeconds: 10 }, downloaderSwarm);
      await viewer.waitForStatistic("peerBytes", CHUNK_BYTES);
      // Leaving the swarm passes the report to the connection.
      await viewer.page.evaluate(() => window.chunkpay.updateSettings({ originOnly: true }));
      const readMetric = createMetricReader(site, viewer, "peers", PLATFORMS[player]);
      await waitUntil("it reports the bytes", async () => (await readMetric("received_bytes", 'route="turn"')) > 0);
      assert.equal(await readMetric("received_bytes", 'route="local"'), 0);
      assert.equal(await readMetric("received_bytes", 'route="external"'), 0);
      assert.ok((await readMetric("pairs", 'result="turn"')) > 0);
      assert.equal(await readMetric("pairs", 'result="direct"'), 0);
      await Promise.all([viewer.dispose(), uploader.close()]);
    }
  });

  describe("of a viewer outside the rollout", { concurrency: true }, () => {
    before(() => site.cluster.run("settings", "--rollout", 0));

    for (const [player, platform] of Object.entries(PLATFORMS)) {
      test(`have the bit rate, the low buffer and the stall of player ${player}`, async (t) => {
        const viewer = await site.createViewer({ title: "simple", player, bufferSeconds: 10 });
        t.after(() => viewer.dispose());
        let endOutage;
        const outage = new Promise((resolve) => (endOutage = resolve));
        viewer.cdn.intercept = ({ path }) => (parseSegmentNumber(path) === LATE_SEGMENT ? outage : undefined);
        await viewer.open(browser);
        await viewer.waitUntil("it is outside the rollout", ({ statistics }) => statistics?.peersEnabled === false);
        const readMetric = createMetricReader(site, viewer, "control", platform);
        await viewer.waitForPosition(8);
        // The series exists only after the first report.
        const earlierSeconds = (await readMetric("rebuffer_seconds")) ?? 0;
        await waitUntil(
          "it stalls",
          async () => (await readMetric("rebuffer_seconds")) > earlierSeconds + MIN_STALL_SECONDS,
        );
        endOutage();
        await viewer.waitForPosition(14);
        await waitUntil(
          "it has played with a full buffer",
          async () => (await readMetric("seconds")) > (await readMetric("low_buffer_seconds")) + 2,
        );

        await viewer.page.evaluate(() => document.querySelector("video").pause());
        const bitsPerSecond = (8 * (await readMetric("played_bytes"))) / (await readMetric("measured_seconds"));
        assert.ok(Math.abs(bitsPerSecond / BITS_PER_SECOND - 1) < 0.15, `the bit rate is ${bitsPerSecond}`);
        assert.ok((await readMetric("low_buffer_seconds")) > 3);
        assert.ok((await readMetric("stalls")) >= 1);
        assert.ok((await readMetric("received_bytes", 'route="origin"')) > 4 * CHUNK_BYTES);
      });
    }
  });
});
