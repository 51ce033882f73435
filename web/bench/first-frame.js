// Measures the time to the first frame of each player, plain and with chunkpay alternately, each run in a new tab.
// The page's scripts are loaded before the clock starts.
//
//   node bench/first-frame.js [--tv] [PLAYER]...
//
// With --tv, the page's thread is 4 times slower, and WebCrypto lacks Ed25519.
import { parseArgs } from "node:util";
import { launchBrowser } from "../test/browser.js";
import { FORMATS, Site } from "../test/site/site.js";
import { publishTitle } from "../test/site/titles.js";

const WARM_UP_COUNT = 2;
const RUN_COUNT = 9;

const { values: options, positionals } = parseArgs({ options: { tv: { type: "boolean" } }, allowPositionals: true });

async function emulateTv(page) {
  await page.emulateCPUThrottling(4);
  await page.evaluateOnNewDocument(() => (crypto.subtle.importKey = () => Promise.reject(new Error("not supported"))));
}

const site = await Site.start();
const browser = await launchBrowser("chrome", { acceptInsecureCerts: true });

async function measureFirstFrame(config, latencyMs) {
  const viewer = await site.createViewer({ title: "simple", ...config });
  viewer.cdn.latencyMs = latencyMs;
  if (options.tv) viewer.prepareTab = emulateTv;
  await viewer.open(browser, browser.defaultBrowserContext());
  const firstFrameMs = await viewer.waitUntil("it shows a frame", (state) => state.firstFrameMs);
  await viewer.dispose();
  return Math.round(firstFrameMs);
}

try {
  await publishTitle(site.cluster, "simple");
  for (const player of positionals.length > 0 ? positionals : Object.keys(FORMATS)) {
    for (const latencyMs of [0, 30]) {
      const [format, plain, assisted] = [FORMATS[player].at(-1), [], []];
      for (let run = -WARM_UP_COUNT; run < RUN_COUNT; run++) {
        for (const times of [plain, assisted]) {
          const timeMs = await measureFirstFrame({ player, format, isPlain: times === plain }, latencyMs);
          if (run >= 0) times.push(timeMs);
        }
      }
      const summarize = (times) => `${times.sort((a, b) => a - b)[RUN_COUNT >> 1]} ms (${times[0]} to ${times.at(-1)})`;
      console.log(
        `player ${player}, format ${format}, CDN latency ${latencyMs} ms: plain ${summarize(plain)}, chunkpay ${summarize(assisted)}`,
      );
    }
  }
} finally {
  await site.stop();
  await browser.close();
}
