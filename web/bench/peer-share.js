// Measures the peer share of chunkpay and of p2p-media-loader, alternately, on one audience.
//
//   node bench/peer-share.js [--join-interval SECONDS] [--watch SECONDS] [--runs COUNT] [--buffer SECONDS] [--engine NAME]...
//
// The share of played bytes comes from the CDN's log, so it is the same measurement for both. The share of downloaded
// bytes comes from each engine's counters, and includes what was fetched ahead and never played.
import { stat } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { SEGMENT_SECONDS } from "../test/cluster.js";
import { runMeasurement } from "./site.js";

const VIEWER_COUNT = 8;
const { values: options } = parseArgs({
  options: {
    "join-interval": { type: "string", default: "5" },
    // How long the audience plays after the last viewer has joined. With 180, every page plays the whole title.
    watch: { type: "string", default: "60" },
    // The buffer of hls.js with chunkpay. By default it is that of hls.js, which holds the whole sample title.
    buffer: { type: "string" },
    runs: { type: "string", default: "3" },
    engine: { type: "string", multiple: true, default: ["chunkpay", "p2p-media-loader"] },
  },
});
const [joinIntervalSeconds, watchSeconds, runCount] = [options["join-interval"], options.watch, options.runs].map(
  Number,
);

/** Returns the bytes that a viewer has played, and how many of them the CDN sent to it. */
async function measurePlayedBytes(site, account, playedSeconds) {
  const totals = { playedBytes: 0, playedOriginBytes: 0 };
  for (let index = 0; index < Math.floor(playedSeconds) / SEGMENT_SECONDS; index++) {
    for (const path of ["480p", "audio"].map((rendition) => `sample/${rendition}/segment${index}.m4s`)) {
      const { size } = await stat(site.cluster.resolveOriginPath(path));
      const entries = site.cdnLog.filter((entry) => entry.account === account && entry.path === `titles/${path}`);
      totals.playedBytes += size;
      totals.playedOriginBytes += Math.min(size, sumField(entries, "byteCount"));
    }
  }
  return totals;
}

function sumField(records, name) {
  return records.reduce((sum, record) => sum + record[name], 0);
}

async function measureAudience(site, engine, accounts) {
  await site.cluster.grantAllowance(...accounts);
  site.cdnLog = [];
  const viewers = await Promise.all(
    accounts.map((account, index) =>
      sleep(index * joinIntervalSeconds * 1000).then(() => site.openViewer(engine, account)),
    ),
  );
  await sleep(watchSeconds * 1000);
  const totals = await Promise.all(
    viewers.map(async ({ page }, index) => {
      const counters = await page.evaluate(() => ({
        ...window.totals,
        seconds: document.querySelector("video").currentTime,
      }));
      await page.close();
      return { ...counters, ...(await measurePlayedBytes(site, accounts[index], counters.seconds)) };
    }),
  );
  const sum = (name) => sumField(totals, name);
  const audioLog = site.cdnLog.filter((entry) => entry.path.includes("/audio/"));
  const formatPercent = (fraction) => `${(100 * fraction).toFixed(1)}%`;
  const formatSize = (byteCount) => `${(byteCount / 1e6).toFixed(0)} MB`;
  console.log(
    `${engine}: peer share ${formatPercent(1 - sum("playedOriginBytes") / sum("playedBytes"))} of ${formatSize(sum("playedBytes"))} played, ` +
      `${formatPercent(sum("peerBytes") / (sum("peerBytes") + sum("originBytes")))} of ${formatSize(sum("peerBytes") + sum("originBytes"))} downloaded; ` +
      `the CDN sent ${formatSize(sumField(site.cdnLog, "byteCount"))}, ${formatSize(sumField(audioLog, "byteCount"))} of it audio; ${sum("stallCount")} stalls`,
  );
}

await runMeasurement(async (site) => {
  site.latencyMs = 30;
  if (options.buffer)
    site.hlsConfig = { maxBufferLength: Number(options.buffer), maxMaxBufferLength: Number(options.buffer) };
  for (let run = 0; run < runCount; run++) {
    for (const engine of options.engine) {
      await measureAudience(
        site,
        engine,
        Array.from({ length: VIEWER_COUNT }, (_, index) => `viewer-${run}-${index}`),
      );
    }
  }
});
