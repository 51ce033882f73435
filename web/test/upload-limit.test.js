// The monthly upload limit of a page, whose count outlasts the page.
import assert from "node:assert/strict";
import { test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { CHUNK_BYTES } from "./cluster.js";
import { Site } from "./site/site.js";
import { publishTitle, TITLE_SECONDS } from "./site/titles.js";

const LIMIT_BYTES = 4 * CHUNK_BYTES;

test("a page stops uploading at its monthly limit", { skip: findSkipReason("chrome") }, async (t) => {
  const site = await Site.start();
  const browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
  t.after(async () => {
    await site.stop();
    await browser.close();
  });
  await publishTitle(site.cluster, "simple");
  const context = await browser.createBrowserContext();
  const openUploader = async () => {
    const settings = { upload: true, uploadBitsPerSecond: 4_000_000, monthlyUploadBytes: LIMIT_BYTES };
    const uploader = await site.createViewer({ title: "simple", bufferSeconds: TITLE_SECONDS, options: { settings } });
    await uploader.open(browser, context);
    await uploader.waitUntil(
      "it has buffered the title",
      ({ bufferedEnd, statistics }) => bufferedEnd > TITLE_SECONDS - 1 && statistics?.connected,
    );
    return uploader;
  };
  const uploader = await openUploader();
  await (await site.createViewer({ title: "simple", isFunded: true, bufferSeconds: 30 })).open(browser);
  await uploader.waitForStatistic("monthlyUploadedBytes", LIMIT_BYTES);
  await uploader.waitUntil("it has no downloader", ({ statistics }) => statistics.downloaderCount === 0);
  const { uploadedBytes } = await uploader.close();
  // The chunks in transit are completed.
  assert.ok(uploadedBytes <= LIMIT_BYTES + 4 * CHUNK_BYTES, `${uploadedBytes} bytes were uploaded`);
  assert.equal((await openUploader()).state.statistics.monthlyUploadedBytes, uploadedBytes);
});
