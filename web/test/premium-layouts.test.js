// Premium renditions that are not the top of the video ladder.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { makeOnce, runProgram } from "./cluster.js";
import { Site } from "./site/site.js";
import { HEIGHTS, publishTitle } from "./site/titles.js";

const COMMAND = `-loglevel error -f lavfi -i color=size=96x54:rate=12:duration=100 -f lavfi -i anoisesrc=d=100
  -map 0 -map 1 -map 1 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 24 -sc_threshold 0 -c:a aac -b:a:0 160k -b:a:1 240k
  -f dash -seg_duration 2 -adaptation_sets`.split(/\s+/);

describe("a premium layout", { skip: findSkipReason("chrome"), concurrency: 2 }, () => {
  let site, browser;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  test("dash.js selects premium audio only with an entitlement", async () => {
    const directory = await makeOnce("two-high-audio-rates", (cwd) =>
      runProgram("ffmpeg", [...COMMAND, "id=0,streams=v id=1,streams=a", "main.mpd"], { cwd }),
    );
    await site.cluster.publish(directory, "audio", "--premium", "main.mpd#2");
    const dashConfig = { streaming: { abr: { initialBitrate: { audio: 1000 } } } };
    const viewer = await site.createViewer({ title: "audio", player: "dash", bufferSeconds: 6, dashConfig });
    // dash.js measures no throughput from a response that arrives at once, and then never raises the quality.
    viewer.cdn.bitsPerSecond = 1_500_000;
    const listPremiumRequests = () => viewer.cdn.requests.filter(({ path }) => path.includes("chunk-stream2"));
    await (await viewer.open(browser)).waitForPosition(3);
    assert.deepEqual([listPremiumRequests(), viewer.state.errors], [[], []]);
    await site.cluster.run("deposit", viewer.account, 1_000_000);
    await viewer.page.evaluate(() => window.chunkpay.spend("quality", 500_000));
    await viewer.waitUntil("it requests the premium audio", () => listPremiumRequests().length > 0);
    assert.match(listPremiumRequests()[0].url, /entitlement=/);
  });

  test("video.js plays the free playlists if the lowest one is premium", async () => {
    await publishTitle(site.cluster, "lowest", { form: "ladder", flags: ["--premium", "media_0.m3u8"] });
    const vhsConfig = { bandwidth: 1000, useNetworkInformationApi: false };
    const viewer = await site.createViewer({ title: "lowest", player: "videojs", bufferSeconds: 6, vhsConfig });
    await (await viewer.open(browser)).waitForPosition(1);
    assert.ok(viewer.state.videoHeight > HEIGHTS[0]);
    assert.deepEqual(
      viewer.cdn.requests.filter(({ path }) => path.includes("chunk-stream0")),
      [],
    );
  });

  for (const [player, format, premium] of [
    ["shaka", "hls", "media_0.m3u8"],
    ["shaka", "dash", "main.mpd#0"],
    ["videojs", "dash", "main.mpd#0"],
  ]) {
    test(`expected failure, K248: ${player} with ${format} selects no free rendition first if the lowest is premium`, async (t) => {
      const title = `lowest-${player}-${format}`;
      await publishTitle(site.cluster, title, { form: "ladder", flags: ["--premium", premium] });
      const viewer = await site.createViewer({ title, player, format, bufferSeconds: 6 });
      t.after(() => viewer.dispose());
      const findVideoRequest = () => viewer.cdn.requests.find(({ path }) => /chunk-stream[012]-/.test(path));
      await (await viewer.open(browser)).waitUntil("it requests a video segment", findVideoRequest, 20_000);
      assert.match(findVideoRequest().path, /chunk-stream0-/);
    });
  }
});
