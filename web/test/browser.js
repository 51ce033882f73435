// Headless browsers whose WebRTC traffic stays on loopback.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import puppeteer from "puppeteer-core";
import { waitUntil } from "./cluster.js";
import { instrumentWebRtc } from "./site/webrtc.js";

const PROGRAM_NAMES = {
  chrome: ["chromium", "chromium-browser", "google-chrome"],
  firefox: ["firefox-esr", "firefox"],
};

// A browser offers every interface, loopback included, only to a page that may use the camera.
export const LOOPBACK_FLAGS = [
  "--allow-loopback-in-peer-connection",
  "--disable-features=WebRtcHideLocalIpsWithMdns",
  "--use-fake-ui-for-media-stream",
];
export const CHROMIUM_FLAGS = [
  "--autoplay-policy=no-user-gesture-required",
  "--disable-component-update",
  "--disable-quic",
  ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
];
// Each window would otherwise start a renderer for its address bar, which costs a second of CPU time.
const WINDOW_FLAG = "--disable-features=WebUIOmniboxPopup,WebUIOmniboxAimPopup";
const LAUNCH_OPTIONS = {
  chrome: { args: [...CHROMIUM_FLAGS, ...LOOPBACK_FLAGS, WINDOW_FLAG] },
  firefox: {
    extraPrefsFirefox: {
      "media.peerconnection.ice.loopback": true,
      "permissions.default.camera": 1,
      "media.peerconnection.ice.obfuscate_host_addresses": false,
      "media.autoplay.default": 0,
    },
  },
};

export function findProgram(names) {
  const paths = process.env.PATH.split(delimiter).flatMap((directory) => names.map((name) => join(directory, name)));
  return paths.find(existsSync);
}

/** Returns why tests in `browser` are skipped, or false. With CI=true they are never skipped. */
export function findSkipReason(browser) {
  const missing = [["ffmpeg"], PROGRAM_NAMES[browser]].find((names) => !findProgram(names));
  return process.env.CI !== "true" && missing !== undefined && `${missing[0]} is not installed`;
}

export let hasLaunchedBrowser = false;

export function launchBrowser(browser, options) {
  hasLaunchedBrowser = true;
  return puppeteer.launch({
    browser,
    executablePath: findProgram(PROGRAM_NAMES[browser]),
    ...LAUNCH_OPTIONS[browser],
    ...options,
  });
}

/** Opens a tab in its own window, because browsers pause video in a hidden one. */
export async function openTab(context) {
  const page = await context.newPage({ type: "window" });
  await page.evaluateOnNewDocument(instrumentWebRtc);
  return page;
}

/** Runs in a page, and sets its clock and that of the module. */
export function shiftClock(offsetMs) {
  const { now } = Date;
  window.Date = class extends Date {
    constructor(...values) {
      super(...(values.length > 0 ? values : [now() + offsetMs]));
    }
    static now = () => now() + offsetMs;
  };
}

/** A tab that shows the cluster's player page. */
export class Player {
  /** The uncaught exceptions of the page. */
  exceptions = [];

  /** `prepare` may set up the tab before it loads. */
  static async open(context, cluster, account, { title = "sample", prepare } = {}) {
    const player = Object.assign(new Player(), { account, page: await openTab(context) });
    player.page.on("pageerror", (error) => player.exceptions.push(error.message));
    await player.page.evaluateOnNewDocument(() => {
      window.errorCodes = [];
      // The page assigns this property before the first event of each title.
      let current;
      Object.defineProperty(window, "chunkpay", {
        get: () => current,
        set(value) {
          [current, window.statistics] = [value, undefined];
          value.on("statistics", (statistics) => value === current && (window.statistics = statistics));
          value.on("error", (error) => window.errorCodes.push(error.code));
        },
      });
    });
    await prepare?.(player.page);
    await player.page.goto(`${cluster.originUrl}/?title=${title}&account=${account}`);
    await player.waitUntil("the page has started", () => window.hls !== undefined);
    return player;
  }

  /** Waits until `check`, which runs in the page, returns a truthy value. */
  async waitUntil(description, check, ...checkArguments) {
    try {
      return await waitUntil(`${this.account}: ${description}`, () => this.page.evaluate(check, ...checkArguments));
    } catch (error) {
      const state = await this.page.evaluate(() => {
        const { statistics, errorCodes, connectionCounts, video, notice } = window;
        const { currentTime, buffered } = video;
        const bufferedRanges = Array.from(buffered, (_, index) => [buffered.start(index), buffered.end(index)]);
        return { statistics, errorCodes, connectionCounts, currentTime, bufferedRanges, notice: notice.textContent };
      });
      throw new Error(`${error.message}\n${JSON.stringify({ ...state, exceptions: this.exceptions })}`, {
        cause: error,
      });
    }
  }

  getStatistics() {
    return this.waitUntil("it has statistics", () => window.statistics);
  }

  waitForConnection() {
    return this.waitUntil("it is connected", () => window.statistics?.connected);
  }

  /** Selects a rendition in the page's menu, and plays it from `seconds` on. */
  async playFrom(seconds, label = "480p") {
    const value = await this.waitUntil(
      `the menu offers ${label}`,
      (label) => [...window.quality.options].find((option) => option.text.startsWith(label) && !option.disabled)?.value,
      label,
    );
    await this.page.select("#quality", value);
    await this.page.evaluate((seconds) => {
      window.video.currentTime = seconds;
      // A later pause rejects the promise.
      window.video.play().catch(() => undefined);
    }, seconds);
  }

  /** Waits until the picture has advanced by `seconds`. */
  async waitForPlayback(seconds = 1) {
    const start = await this.page.evaluate(() => window.video.currentTime);
    await this.waitUntil(
      `it plays to ${start + seconds} s`,
      (end) => window.video.currentTime >= end && window.video.getVideoPlaybackQuality().totalVideoFrames > 0,
      start + seconds,
    );
  }

  /** Pauses at `startSeconds` and buffers until `endSeconds`, which makes the tab an uploader of that interval. */
  async bufferInterval(startSeconds, endSeconds) {
    await this.playFrom(startSeconds);
    const setBufferLength = (seconds) =>
      this.page.evaluate((seconds) => {
        const previous = window.hls.config.maxBufferLength;
        window.video.pause();
        window.hls.config.maxBufferLength = window.hls.config.maxMaxBufferLength = seconds;
        return previous;
      }, seconds);
    const defaultLength = await setBufferLength(endSeconds - startSeconds);
    await this.waitUntil(
      `it has buffered to ${endSeconds} s`,
      (startSeconds, endSeconds) => {
        // hls.js halves this limit if it selects a fragment that it is still appending, as after a change of level.
        window.hls.config.maxMaxBufferLength = endSeconds - startSeconds;
        return window.hls.mainForwardBufferInfo?.end >= endSeconds - 0.5;
      },
      startSeconds,
      endSeconds,
    );
    await setBufferLength(defaultLength);
  }

  /** Waits until a counter of the statistics has grown by `amount` from the value that it has now. */
  async waitForGrowth(name, amount) {
    const target = (await this.getStatistics())[name] + amount;
    await this.waitUntil(
      `${name} reaches ${target}`,
      (name, target) => window.statistics[name] >= target,
      name,
      target,
    );
  }

  /** Closes the session and the tab, and returns the final statistics. */
  async close() {
    // The session starts only once the buffer is above its floor.
    await this.getStatistics();
    await this.page.evaluate(() => {
      window.hls.destroy();
      return window.chunkpay.close();
    });
    const statistics = await this.getStatistics();
    await this.page.close();
    assert.deepEqual(this.exceptions, []);
    return statistics;
  }
}
