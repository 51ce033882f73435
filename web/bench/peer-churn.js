// Measures the connections and memory of one tab while hundreds of native peers download from it in turn.
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser, Player } from "../test/browser.js";
import { Cluster } from "../test/cluster.js";

const PEER_COUNT = Number(process.argv[2] ?? 600);
const CONCURRENT_PEER_COUNT = 8;
const SAMPLE_INTERVAL = 100;
const MAX_SEGMENTS_PER_PEER = 20;

const cluster = await Cluster.start();
const browser = await launchBrowser("chrome");
try {
  const prepare = (page) =>
    page.evaluateOnNewDocument(() => {
      const instantiate = WebAssembly.instantiateStreaming;
      WebAssembly.instantiateStreaming = async (...all) => {
        const result = await instantiate(...all);
        window.wasmMemory = result.instance.exports.mem;
        return result;
      };
    });
  const tab = await Player.open(browser, cluster, "uploader", { prepare });
  await tab.page.evaluate(() => window.chunkpay.updateSettings({ upload: true, uploadBitsPerSecond: 200_000_000 }));
  await tab.bufferInterval(0, 60);
  const devTools = await tab.page.createCDPSession();

  let [startedCount, finishedCount, servedCount] = [0, 0, 0];
  const printSample = async (label) => {
    await devTools.send("HeapProfiler.collectGarbage");
    const { usedSize, backingStorageSize } = await devTools.send("Runtime.getHeapUsage");
    const [{ created, open }, wasmSize] = await tab.page.evaluate(() => [
      window.connectionCounts,
      window.wasmMemory.buffer.byteLength,
    ]);
    const formatSize = (size) => `${(size / 1e6).toFixed(1)} MB`;
    console.log(
      `${label}: ${servedCount} served, ${created} connections created, ${open} open; JavaScript heap ${formatSize(usedSize)}, ` +
        `array buffers ${formatSize(backingStorageSize)}, WebAssembly ${formatSize(wasmSize)}`,
    );
  };
  const runPeers = async () => {
    while (startedCount < PEER_COUNT) {
      const account = `peer-${startedCount++}`;
      await cluster.grantAllowance(account);
      const peer = await cluster.startNativePeer(account, "--upload-mbit", "0", "--cache-mib", "0");
      for (let index = 0; index < MAX_SEGMENTS_PER_PEER && peer.getStatus().peer_bytes === 0; index++) {
        await peer.readSegment("480p", index);
        await sleep(500);
      }
      if ((await peer.stop()).peer_bytes > 0) servedCount++;
      if (++finishedCount % SAMPLE_INTERVAL === 0) await printSample(`after ${finishedCount} peers`);
    }
  };
  await printSample("at the start");
  await Promise.all(Array.from({ length: CONCURRENT_PEER_COUNT }, runPeers));
  await sleep(5000);
  await printSample("at the end");
} finally {
  await browser.close();
  await cluster.stop();
}
