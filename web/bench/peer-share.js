// Measures the peer share of chunkpay and of p2p-media-loader, alternately, on one audience.
//
//   node bench/peer-share.js [JOIN_INTERVAL_SECONDS [RUN_COUNT]]
import { setTimeout as sleep } from "node:timers/promises";
import { runMeasurement } from "./site.js";

const VIEWER_COUNT = 8;
/** How long the audience plays after the last viewer has joined. */
const WATCH_SECONDS = 60;
const [joinIntervalSeconds = 5, runCount = 3] = process.argv.slice(2).map(Number);

await runMeasurement(async (site) => {
  site.latencyMs = 30;
  for (let run = 0; run < runCount; run++) {
    for (const engine of ["chunkpay", "p2p-media-loader"]) {
      const accounts = Array.from({ length: VIEWER_COUNT }, (_, index) => `viewer-${run}-${index}`);
      await site.cluster.grantAllowance(...accounts);
      const viewers = await Promise.all(
        accounts.map((account, index) =>
          sleep(index * joinIntervalSeconds * 1000).then(() => site.openViewer(engine, account)),
        ),
      );
      await sleep(WATCH_SECONDS * 1000);
      const totals = await Promise.all(viewers.map(({ page }) => page.evaluate(() => window.totals)));
      await Promise.all(viewers.map(({ page }) => page.close()));
      const [peerBytes, originBytes, stallCount] = ["peerBytes", "originBytes", "stallCount"].map((name) =>
        totals.reduce((sum, viewer) => sum + viewer[name], 0),
      );
      console.log(
        `${engine}: peer share ${((100 * peerBytes) / (peerBytes + originBytes)).toFixed(1)}%, ` +
          `${(peerBytes / 1e6).toFixed(0)} MB from peers, ${(originBytes / 1e6).toFixed(0)} MB from the origin, ${stallCount} stalls`,
      );
    }
  }
});
