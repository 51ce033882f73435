// Counts the frames that a page sends while it plays three titles in a row from three uploaders each.
// Usage: node bench/frames.js [SECONDS_PER_TITLE]
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser } from "../test/browser.js";
import { GatewayProxy } from "../test/site/gateway-proxy.js";
import { Site } from "../test/site/site.js";
import { publishTitle, TITLE_SECONDS } from "../test/site/titles.js";

const TITLES = ["episode1", "episode2", "episode3"];
const SECONDS_PER_TITLE = Number(process.argv[2] ?? 80);
const UPLOADERS_PER_TITLE = 3;

/** A message has a type of 1 byte, a request ID of 4 and a body length of 2. */
const listMessageTypes = (frame) =>
  frame.length > 0 ? [frame[0], ...listMessageTypes(frame.subarray(7 + frame[5] + 256 * frame[6]))] : [];

const site = await Site.start();
const browser = await launchBrowser("chrome", { acceptInsecureCerts: true });

async function openUploader(title) {
  const options = { settings: { upload: true, originOnly: true } };
  const uploader = await site.createViewer({ title, bufferSeconds: TITLE_SECONDS, options });
  await uploader.open(browser);
  await uploader.waitUntil(
    "it has buffered",
    (state) => state.bufferedEnd > TITLE_SECONDS - 1 && state.statistics?.connected,
  );
  uploader.run("pause");
  uploader.run("updateSettings", { originOnly: false });
}

try {
  for (const title of TITLES) {
    await publishTitle(site.cluster, title);
    await Promise.all(Array.from({ length: UPLOADERS_PER_TITLE }, () => openUploader(title)));
  }
  const proxy = await GatewayProxy.start(site.cluster);
  const options = { settings: { upload: true } };
  const viewer = await site.createViewer({ title: TITLES[0], isFunded: true, bufferSeconds: 10, options });
  viewer.config.options.swarm.gatewayUrl = proxy.url;
  for (const title of TITLES) {
    const startedAtMs = performance.now();
    if (title === TITLES[0]) await viewer.open(browser);
    else viewer.run("replacePlayer", { title, url: viewer.config.url.replace(TITLES[0], title) });
    await sleep(1000 * SECONDS_PER_TITLE);
    const { peerBytes, originBytes } = viewer.state.statisticsByTitle[title];
    console.log(
      `${title}: ${proxy.frames.length} frames, peer share ${(peerBytes / (peerBytes + originBytes)).toFixed(2)}`,
    );
    for (const { timeMs, data } of proxy.frames.splice(0)) {
      console.log(
        `  ${((timeMs - startedAtMs) / 1000).toFixed(2)} s, ${data.length} bytes, types ${listMessageTypes(data)}`,
      );
    }
  }
  console.log(`requests: ${proxy.requests}`);
  proxy.stop();
} finally {
  await site.stop();
  await browser.close();
}
