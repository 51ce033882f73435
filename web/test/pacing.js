// A page needs most of its CPU time while it starts, and a starved page stalls and lowers its rendition. So a test with a
// browser starts only while the cores have idle time. A slower machine then runs fewer tests at once.
import { readFileSync } from "node:fs";
import { cpus } from "node:os";
import { beforeEach } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { hasLaunchedBrowser } from "./browser.js";

const MIN_IDLE_FRACTION = 0.4;
const SAMPLE_INTERVAL_MS = 500;
/** Other programs may keep the cores busy, so a test starts after this many samples in any case. */
const MAX_SAMPLE_COUNT = 20;

/** Returns the times of the cores on which this process may run. */
function readCoreTimes() {
  const times = cpus().map((core) => core.times);
  if (process.platform !== "linux") return times;
  const [, digits] = /^Cpus_allowed:\s*(\S+)/m.exec(readFileSync("/proc/self/status", "utf8"));
  const mask = BigInt(`0x${digits.replaceAll(",", "")}`);
  return times.filter((_, index) => (mask >> BigInt(index)) & 1n);
}

const sumIdleMs = (times) => times.reduce((sum, { idle }) => sum + idle, 0);

async function measureIdleFraction() {
  const startTime = performance.now();
  const startTimes = readCoreTimes();
  await sleep(SAMPLE_INTERVAL_MS);
  const idleMs = sumIdleMs(readCoreTimes()) - sumIdleMs(startTimes);
  return idleMs / (startTimes.length * (performance.now() - startTime));
}

async function waitForIdleCores() {
  for (let sampleCount = 0; sampleCount < MAX_SAMPLE_COUNT; sampleCount++) {
    if ((await measureIdleFraction()) >= MIN_IDLE_FRACTION) return;
  }
}

// The tests start in turn, so that each sample includes the load of the test before.
let lastStart = Promise.resolve();
beforeEach(() => {
  if (hasLaunchedBrowser) lastStart = lastStart.then(waitForIdleCores);
  return lastStart;
});
