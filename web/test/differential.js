// Plays each case with the plain player and with chunkpay, side by side. Both have the same configuration, and chunkpay
// has a gateway but no uploader, so all its bytes are the CDN's.
// It compares stalls, so `npm test` runs it after the other files and not beside them.
import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { findSkipReason, launchBrowser } from "./browser.js";
import {
  ADD_CLONE,
  addInterstitial,
  addSecondCdn,
  awaitSteering,
  insertAdvert,
  isSecondHost,
  signUris,
  startAdvertServer,
} from "./site/chains.js";
import { FORMATS, Site } from "./site/site.js";
import { CLEAR_KEY, HIGH_ESTIMATE, parseSegmentNumber, publishTitle, TITLE_SECONDS } from "./site/titles.js";

const MAX_EXTRA_STALL_MS = 1000;
const MAX_TRAFFIC_RATIO = 1.5;
const OFFLINE_MS = 60_000;
/** Each case plays at least this far. The faults begin at this segment, which starts at 14 s. */
const [END_SECONDS, FAULT_SEGMENT] = [17, 8];
const ALL_PLAYERS = Object.keys(FORMATS).map((player) => [player, FORMATS[player].at(-1)]);
const HLS_PLAYERS = ["hls", "shaka", "videojs"].map((player) => [player, "hls"]);
const HLS_JS = [["hls", "hls"]];
/** With its default of 2 attempts, plain Shaka does not outlast the faults. */
const SHAKA_RETRIES = { shakaConfig: { streaming: { retryParameters: { maxAttempts: 5 } } } };

/** Makes the CDN answer with `plan` for `durationMs` from the first request for the fault's segment. */
function failTemporarily(cdn, durationMs, plan) {
  let endsAt;
  cdn.intercept = ({ path }) => {
    if (parseSegmentNumber(path) >= FAULT_SEGMENT) endsAt ??= Date.now() + durationMs;
    return Date.now() < endsAt ? plan : undefined;
  };
}

/** Waits until the buffer is full, and the position is at an odd second, which is between two requests for segments. */
async function waitForFullBuffer(viewer) {
  const isFull = ({ currentTime, bufferedEnd }) =>
    bufferedEnd > Math.min(currentTime + (viewer.config.bufferSeconds || Infinity) - 2, TITLE_SECONDS - 1);
  await viewer.waitUntil("its buffer is full", (state) => state.currentTime > 5 && isFull(state));
  // The page's reports are too coarse for this: any difference in phase would add to one side's stall.
  await viewer.page.evaluate(async () => {
    const video = document.querySelector("video");
    const oddSecond = 2 * Math.ceil(video.currentTime / 2) + 1;
    while (video.currentTime < oddSecond) await new Promise((resolve) => setTimeout(resolve, 10));
    const startedAt = performance.now() - 1000 * (video.currentTime - oddSecond);
    window.addEventListener("online", () => (window.outageMs = performance.now() - startedAt));
  });
}

async function goOffline(viewer) {
  await waitForFullBuffer(viewer);
  const { currentTime } = viewer.state;
  await viewer.page.setOfflineMode(true);
  await sleep(OFFLINE_MS);
  // A player that polls resumes at its next attempt, so both sides return just after one.
  const attempt = new Promise((resolve) =>
    viewer.page.on("requestfailed", (request) => parseSegmentNumber(request.url()) && resolve()),
  );
  await Promise.race([attempt, sleep(1500)]);
  await sleep(100);
  await viewer.page.setOfflineMode(false);
  await viewer.waitForPosition(currentTime + 15);
  // That wait and the latency of the browser's commands lengthen each side's outage by a different amount.
  if (viewer.config.bufferSeconds)
    viewer.deductedStallMs = (await viewer.page.evaluate(() => window.outageMs)) - OFFLINE_MS;
}

/** Checks that the player has moved to the host "localhost", and that chunkpay has verified what came from there. */
function expectSecondCdn({ cdn, state }) {
  assert.ok(cdn.requests.some(({ host, path }) => host.startsWith("localhost") && parseSegmentNumber(path)));
  assert.ok(state.statistics.cacheBytes > cdn.byteCount / 2, `${state.statistics.cacheBytes} bytes are verified`);
}

// A case has: the `players` and their formats; the `title`, by default "simple"; `config` for the page; `prepare`,
// which runs before the page opens; `run`, which runs after; and `check`, which runs at the end for chunkpay's viewer.
const OUTAGE_CASES = {
  // Plain dash.js gives up after 3 attempts, and never resumes.
  "60 s offline": { players: ALL_PLAYERS.filter(([player]) => player !== "dash"), run: goOffline },
  "60 s offline with the default buffer": { config: { bufferSeconds: 0 }, run: goOffline, endSeconds: 70 },
  "an origin that is down for 40 s, with the default buffer": {
    config: { bufferSeconds: 0 },
    async run(viewer) {
      await waitForFullBuffer(viewer);
      viewer.cdn.intercept = () => ({ isReset: true });
      await sleep(40_000);
      viewer.cdn.intercept = () => undefined;
    },
    endSeconds: 50,
  },
};
const OTHER_CASES = {
  "a drop from 20 to 1 Mbit/s": {
    players: ALL_PLAYERS,
    title: "ladder",
    config: HIGH_ESTIMATE,
    prepare({ cdn }) {
      cdn.bitsPerSecond = 20e6;
      cdn.intercept = ({ path }) => void (parseSegmentNumber(path) >= FAULT_SEGMENT + 2 && (cdn.bitsPerSecond = 1e6));
    },
    endSeconds: 26,
  },
  "status 503 with Retry-After": {
    players: ALL_PLAYERS,
    config: SHAKA_RETRIES,
    prepare: ({ cdn }) => failTemporarily(cdn, 1500, { status: 503, headers: { "Retry-After": "2" } }),
  },
  "status 429 with Retry-After": {
    players: ALL_PLAYERS,
    config: SHAKA_RETRIES,
    prepare: ({ cdn }) => failTemporarily(cdn, 1500, { status: 429, headers: { "Retry-After": "2" } }),
  },
  "an origin that ignores Range": {
    prepare: ({ cdn }) => (cdn.intercept = () => ({ ignoresRange: true })),
  },
  "a single file from an origin that ignores Range": {
    title: "single-file",
    prepare: ({ cdn }) => (cdn.intercept = () => ({ ignoresRange: true })),
  },
  "a single file": { players: ALL_PLAYERS, title: "single-file" },
  "a single file with an index": {
    players: ALL_PLAYERS.slice(1),
    title: "indexed",
    // video.js starts to load each whole file, and aborts after its first bytes.
    prepare: ({ cdn }) => (cdn.bitsPerSecond = 20e6),
  },
  "CENC with ClearKey": {
    players: [["shaka", "dash"]],
    title: "encrypted",
    config: { shakaConfig: { drm: { clearKeys: { [CLEAR_KEY.id]: CLEAR_KEY.key } } } },
  },
  "seeks that abandon requests": {
    players: ALL_PLAYERS,
    prepare: ({ cdn }) => (cdn.bitsPerSecond = 4e6),
    async run(viewer) {
      for (const seconds of [60, 20, 80]) {
        await viewer.waitUntil("it plays", ({ currentTime }) => currentTime % 20 > 1);
        viewer.run("seek", seconds);
        await viewer.waitUntil(
          `it is at ${seconds} s`,
          ({ currentTime }) => currentTime >= seconds && currentTime < seconds + 10,
        );
      }
    },
    endSeconds: 92,
  },
  "a token in the path": {
    players: ALL_PLAYERS,
    prepare({ cdn, config }) {
      const token = "/exp=1~acl=%2Fsimple%2F*~hmac=a%2Bb";
      config.url = config.url.replace("/simple", `${token}/simple`);
      cdn.intercept = ({ path }) => (path.startsWith(token) ? { path: path.slice(token.length) } : { status: 403 });
    },
  },
  "a signature in each URI's query": {
    players: HLS_PLAYERS,
    title: "signed",
    prepare({ cdn, config }) {
      config.url += "?signature=master.m3u8%2B";
      cdn.intercept = ({ url, path }) =>
        path.includes("/chunkpay.") || url.endsWith(`?signature=${path.split("/").at(-1)}%2B`)
          ? undefined
          : { status: 403 };
    },
  },
  "a redirect of the playlists to another CDN": {
    players: HLS_PLAYERS,
    prepare({ cdn }) {
      const otherUrl = `${cdn.url.replace("127.0.0.1", "localhost")}/edge`;
      cdn.intercept = ({ path }) =>
        path.startsWith("/edge")
          ? { path: path.replace("/edge", "/simple") }
          : path.endsWith(".m3u8") && { status: 302, headers: { Location: path.replace("/simple", otherUrl) } };
    },
  },
  "steering to a clone of the pathway": {
    title: "cloned",
    prepare: ({ cdn }) => (cdn.intercept = awaitSteering(isSecondHost)),
    check: expectSecondCdn,
  },
  "steering to a second CDN with absolute URIs": {
    players: ALL_PLAYERS,
    async prepare({ account, cdn, config }, { site }) {
      await publishTitle(site.cluster, account, {
        edits: addSecondCdn(`${cdn.url}/${account}/`, `${cdn.url.replace("127.0.0.1", "localhost")}/second/`),
      });
      config.url = config.url.replace("simple", account);
      if (config.options) config.options.title = account;
      cdn.intercept = awaitSteering(isSecondHost, ({ path }) => ({ path: path.replace("/second/", `/${account}/`) }));
    },
    check: expectSecondCdn,
  },
  "an interstitial advert on another host": { title: "interstitial", isAdvertExpected: true, endSeconds: 12 },
  "a stitched advert": {
    players: HLS_PLAYERS,
    isAdvertExpected: true,
    prepare({ cdn, config }, { advertUrl }) {
      if (config.options) config.options.rewrittenPlaylists = { advertHosts: [new URL(advertUrl).host] };
      cdn.intercept = ({ path }) =>
        path.includes("/media_") && { alter: (data) => insertAdvert(`${data}`, path, advertUrl) };
    },
  },
  "peers switched off": {
    players: ALL_PLAYERS,
    config: { options: { settings: { originOnly: true } } },
  },
};

const concurrency = Math.max(6, Math.round(availableParallelism() / 3));

describe("chunkpay against the plain player", { skip: findSkipReason("chrome") }, () => {
  let site, browser, adverts;
  /** Pairs start in turn, because many browsers that start at once would stall each other. */
  let starting = Promise.resolve();

  before(async () => {
    [site, adverts] = await Promise.all([Site.start(), startAdvertServer()]);
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    const addAdvert = (text) => addInterstitial(text, `X-ASSET-URI="${adverts.url}/master.m3u8"`, 4);
    const titles = {
      simple: {},
      ladder: { form: "ladder" },
      "single-file": { form: "single-file" },
      indexed: { form: "indexed" },
      encrypted: { form: "encrypted" },
      signed: { edits: { "master.m3u8": signUris, "media_0.m3u8": signUris, "media_1.m3u8": signUris } },
      cloned: { edits: ADD_CLONE },
      interstitial: { edits: { "media_0.m3u8": addAdvert, "media_1.m3u8": addAdvert } },
    };
    await Promise.all(Object.entries(titles).map(([name, title]) => publishTitle(site.cluster, name, title)));
  });

  after(async () => {
    await site?.stop();
    await browser?.close();
    adverts?.stop();
  });

  async function openPair({ title = "simple", config, prepare }, player, format) {
    const open = async (isPlain) => {
      const viewer = await site.createViewer({ title, bufferSeconds: 10, ...config, player, format, isPlain });
      await prepare?.(viewer, { site, advertUrl: adverts.url });
      return viewer.open(browser);
    };
    const opening = starting.then(() => Promise.all([true, false].map(open)));
    starting = opening.catch(() => undefined);
    return opening;
  }

  async function play(viewer, { run, isAdvertExpected, endSeconds = END_SECONDS }) {
    try {
      await run?.(viewer);
      if (isAdvertExpected) await viewer.waitUntil("it shows the advert", ({ videoHeight }) => videoHeight === 90);
      await viewer.waitForPosition(endSeconds);
      const { cdn, state } = viewer;
      viewer.totals = {
        stallMs: Math.round(state.stallMs - (viewer.deductedStallMs ?? 0)),
        requestCount: cdn.requests.length,
        byteCount: cdn.byteCount,
      };
    } finally {
      await viewer.dispose();
    }
  }

  function addTests([name, testCase]) {
    for (const [player, format] of testCase.players ?? HLS_JS) {
      test(`${name}: player ${player}, format ${format}`, async (t) => {
        const [plain, assisted] = await openPair(testCase, player, format);
        await Promise.all([play(plain, testCase), play(assisted, testCase)]);
        const summary = `plain ${JSON.stringify(plain.totals)}, chunkpay ${JSON.stringify(assisted.totals)}`;
        t.diagnostic(summary);
        assert.ok(assisted.totals.stallMs <= plain.totals.stallMs + MAX_EXTRA_STALL_MS, summary);
        for (const total of ["requestCount", "byteCount"]) {
          assert.ok(assisted.totals[total] <= MAX_TRAFFIC_RATIO * plain.totals[total], summary);
        }
        if (plain.state.fatalErrors.length === 0) assert.deepEqual(assisted.state.fatalErrors, []);
        assert.deepEqual(
          assisted.errorCodes.filter((code) => ["integrity", "not_listed", "unhandled"].includes(code)),
          [],
        );
        assert.deepEqual(
          assisted.cdn.requests.filter(({ headers }) => headers["cache-control"] || headers.pragma),
          [],
        );
        testCase.check?.(assisted);
      });
    }
  }

  // Both sides of an outage stall, so a pair that starts as one of them resumes would add to its stall.
  describe("outages", { concurrency }, () => Object.entries(OUTAGE_CASES).forEach(addTests));
  describe("other cases", { concurrency }, () => Object.entries(OTHER_CASES).forEach(addTests));
});
