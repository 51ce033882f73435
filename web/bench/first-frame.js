// Measures the time to the first frame of plain hls.js and of chunkpay, alternately, with the module cached.
import { runMeasurement } from "./site.js";

const WARM_UP_COUNT = 3;
const RUN_COUNT = 9;

await runMeasurement(async (site) => {
  for (site.latencyMs of [0, 30]) {
    const samples = { plain: [], chunkpay: [] };
    for (let run = -WARM_UP_COUNT; run < RUN_COUNT; run++) {
      for (const [engine, times] of Object.entries(samples)) {
        const { page, firstFrameMs } = await site.openViewer(engine, "viewer");
        if (run >= 0) times.push(Math.round(firstFrameMs));
        await page.close();
      }
    }
    for (const [engine, times] of Object.entries(samples)) {
      times.sort((a, b) => a - b);
      console.log(
        `CDN latency ${site.latencyMs} ms, ${engine}: median ${times[RUN_COUNT >> 1]} ms of ${times.join(" ")}`,
      );
    }
  }
});
