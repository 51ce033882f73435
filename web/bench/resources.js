// Measures what a page costs that downloads a title of 8 Mbit/s from one peer and uploads it to another, against the
// plain player. It needs Linux.
//
//   node bench/resources.js [PLAYER]...
//
// CPU throttling slows only the page's thread, and does so by spinning. So the busy time of that thread is measured
// with throttling, and the CPU time of the whole browser, which includes WebRTC, without.
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser } from "../test/browser.js";
import { FORMATS, Site } from "../test/site/site.js";
import { publishTitle } from "../test/site/titles.js";

const INTERVAL_SECONDS = 20;
const THROTTLING_RATE = 4;
const UPLOADING = { settings: { upload: true, uploadBitsPerSecond: 20e6 } };

const site = await Site.start();
const others = await launchBrowser("chrome", { acceptInsecureCerts: true });

async function readCounters(browser, viewer) {
  const session = await browser.target().createCDPSession();
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  const { peerBytes = 0, uploadedBytes = 0 } = viewer.state.statistics ?? {};
  const cpuSeconds = processInfo.reduce((sum, { cpuTime }) => sum + cpuTime, 0);
  const { TaskDuration: threadSeconds } = await viewer.page.metrics();
  return { processInfo, cpuSeconds, threadSeconds, peerBytes, uploadedBytes, seconds: performance.now() / 1000 };
}

/** Returns the rates over one interval, and then the memory of the browser beyond the cache, after a collection. */
async function measureInterval(browser, viewer) {
  const start = await readCounters(browser, viewer);
  await sleep(1000 * INTERVAL_SECONDS);
  const end = await readCounters(browser, viewer);
  const computeRate = (name) => (end[name] - start[name]) / (end.seconds - start.seconds);
  await (await viewer.page.createCDPSession()).send("HeapProfiler.collectGarbage");
  await sleep(1000);
  let memoryBytes = -(viewer.state.statistics?.cacheBytes ?? 0);
  for (const { id } of end.processInfo) {
    memoryBytes += 1024 * /^Pss_Anon:\s+(\d+)/m.exec(await readFile(`/proc/${id}/smaps_rollup`, "utf8"))[1];
  }
  return {
    cores: computeRate("cpuSeconds").toFixed(3),
    threadCores: computeRate("threadSeconds").toFixed(3),
    downMbit: (computeRate("peerBytes") / 125_000).toFixed(1),
    upMbit: (computeRate("uploadedBytes") / 125_000).toFixed(1),
    megabytes: Math.round(memoryBytes / 1e6),
  };
}

async function measurePlayer(player, isPlain) {
  const title = `${player}-${isPlain}`;
  await publishTitle(site.cluster, title, { form: "8-mbit" });
  const browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
  const open = async (browser, config) => {
    const viewer = await site.createViewer({ title, bufferSeconds: 10, isFunded: true, ...config });
    // The tab's HTTP cache is in memory.
    viewer.cdn.intercept = () => ({ headers: { "Cache-Control": "no-store" } });
    return viewer.open(browser);
  };
  // The seeder's link has room for one downloader, so the last viewer buys from the measured one.
  const seeder = await open(others, {
    bufferSeconds: 90,
    options: { settings: { upload: true, uploadBitsPerSecond: 11e6 } },
  });
  await seeder.waitUntil("it has buffered", ({ bufferedEnd }) => bufferedEnd > 55);
  const viewer = await open(browser, { player, format: FORMATS[player].at(-1), isPlain, options: UPLOADING });
  await viewer.waitForPosition(12);
  const downloader = await open(others, {});
  await downloader.waitForPosition(8);
  const { threadCores, ...unthrottled } = await measureInterval(browser, viewer);
  await viewer.page.emulateCPUThrottling(THROTTLING_RATE);
  const throttled = await measureInterval(browser, viewer);
  delete throttled.cores;
  const result = { unthrottled: { ...unthrottled, threadCores }, throttled, stallMs: Math.round(viewer.state.stallMs) };
  console.log(`player ${player}, ${isPlain ? "plain" : "chunkpay"}: ${JSON.stringify(result)}`);
  await Promise.all([seeder, viewer, downloader].map((each) => each.dispose()));
  await browser.close();
}

try {
  for (const player of process.argv.length > 2 ? process.argv.slice(2) : Object.keys(FORMATS)) {
    await Promise.all([true, false].map((isPlain) => measurePlayer(player, isPlain)));
  }
} finally {
  await site.stop();
  await others.close();
}
