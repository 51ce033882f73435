// Which keys of a stitched playlist reach a player. keys.test.js covers the forms of the text.
import assert from "node:assert/strict";
import { createCipheriv } from "node:crypto";
import { cp, mkdtemp, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { Site } from "./site/site.js";
import { encodeTitle, publishTitle } from "./site/titles.js";

const KEY = "0".repeat(16);
const AES_TAG = `#EXT-X-KEY:METHOD=AES-128,URI="/stitcher.key",IV=0x${Buffer.from(KEY).toString("hex")}`;
const SIGNED_AES_TAG = '#EXT-X-KEY:METHOD=AES-128,URI="https://keys.invalid/k"';
const DRM_TAG = '#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://k",KEYFORMAT="com.apple.streamingkeydelivery"';

const addTag = (tag) => (text) => text.replace("#EXTINF", `${tag}\n$&`);
const formatSegment = (directory, number) => `#EXTINF:2,\n${directory}/chunk-stream0-0000${number}.m4s`;
const formatPlaylist = (lines) =>
  ["#EXTM3U", "#EXT-X-VERSION:6", "#EXT-X-TARGETDURATION:2", ...lines, "#EXT-X-ENDLIST", ""].join("\n");

const formatMap = (directory) => `#EXT-X-MAP:URI="${directory}/init-stream0.m4s"`;

function encryptSegment(data, iv = KEY) {
  const cipher = createCipheriv("aes-128-cbc", KEY, iv);
  return Buffer.concat([cipher.update(data), cipher.final()]);
}

/** Publishes three segments whose IVs are their media sequence numbers. */
async function publishEncryptedTitle(cluster, name) {
  const [source, directory] = [await encodeTitle("short"), await mkdtemp(join(cluster.directory, "title-"))];
  await cp(join(source, "init-stream0.m4s"), join(directory, "init-stream0.m4s"));
  for (const number of [1, 2, 3]) {
    const [file, iv] = [`chunk-stream0-0000${number}.m4s`, Buffer.from([...Array(15).fill(0), number])];
    await writeFile(join(directory, file), encryptSegment(await readFile(join(source, file)), iv));
  }
  const segments = [1, 2, 3].map((number) => formatSegment(".", number));
  const lines = ["#EXT-X-MEDIA-SEQUENCE:1", formatMap("."), SIGNED_AES_TAG, ...segments];
  await writeFile(join(directory, "media_0.m3u8"), formatPlaylist(lines));
  await cluster.publish(directory, name);
}

describe("the keys of a stitched playlist", { skip: findSkipReason("chrome"), concurrency: 4 }, () => {
  let site, browser;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    const titles = {
      clear: {},
      drm: { edits: { "media_0.m3u8": addTag(DRM_TAG) } },
      premium: {
        form: "ladder",
        edits: { "media_2.m3u8": addTag(SIGNED_AES_TAG) },
        flags: ["--premium", "media_2.m3u8"],
      },
    };
    await Promise.all([
      ...Object.entries(titles).map(([name, title]) => publishTitle(site.cluster, name, { form: "short", ...title })),
      publishEncryptedTitle(site.cluster, "encrypted"),
    ]);
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  /** Returns a viewer, yet to be opened, of the playlist whose lines `listLines` returns for the advert host's URL. */
  async function createViewer(t, config, listLines, intercept = () => undefined) {
    const viewer = await site.createViewer(config);
    t.after(() => viewer.dispose());
    const advertUrl = viewer.cdn.url.replace("127.0.0.1", "localhost");
    const rewrittenPlaylists = { advertHosts: [new URL(advertUrl).host] };
    Object.assign(viewer.config.options, { titleUrl: viewer.config.url, rewrittenPlaylists });
    viewer.config.url = `${viewer.cdn.url}/stitched.m3u8`;
    const plans = { "/stitched.m3u8": { body: formatPlaylist(listLines(advertUrl)) }, "/stitcher.key": { body: KEY } };
    viewer.cdn.intercept = (request) => plans[request.path] ?? intercept(request);
    return viewer;
  }

  /** Resolves to whether hls.js has received a playlist with a key. */
  async function waitForAdmission(viewer) {
    const hasKey = () => viewer.page.evaluate(() => window.player?.levels[0]?.details?.m3u8.includes("EXT-X-KEY"));
    await viewer.waitUntil(
      "the playlist is loaded or refused",
      async () => viewer.errorCodes.includes("not_listed") || (await hasKey()),
    );
    return Boolean(await hasKey());
  }

  const addAesTag = (data) => addTag(AES_TAG)(String(data));
  const failPaths = (pattern, plan) => (request) => (pattern.test(request.path) ? plan : undefined);
  for (const [name, title, tag, intercept, isExpected] of [
    ["a clear title gets no key of DRM", "clear", DRM_TAG, undefined, false],
    ["a title with DRM gets a key of DRM", "drm", DRM_TAG, undefined, true],
    ["a title with DRM gets no key for whole segments", "drm", AES_TAG, undefined, false],
    ["one refused playlist admits no key", "clear", AES_TAG, failPaths(/media_0/, { status: 403 }), false],
    ["one broken connection admits no key", "clear", AES_TAG, failPaths(/media_0/, { isReset: true }), false],
    ["one error page admits no key", "clear", AES_TAG, failPaths(/media_0/, { body: "<html>" }), false],
    [
      "a directory without playlists admits no key",
      "clear",
      AES_TAG,
      failPaths(/media_|\.mpd/, { status: 404 }),
      false,
    ],
    ["a rewritten playlist admits no key", "clear", AES_TAG, failPaths(/media_0/, { alter: addAesTag }), false],
    ["a key table replaces a refused playlist", "encrypted", AES_TAG, failPaths(/media_/, { status: 404 }), true],
    ["an altered key table admits no key", "encrypted", AES_TAG, failPaths(/keys-/, { alter: addAesTag }), false],
  ]) {
    test(name, async (t) => {
      const viewer = await createViewer(
        t,
        { title },
        () => [formatMap(title), tag, formatSegment(title, 1)],
        intercept,
      );
      assert.equal(await waitForAdmission(await viewer.open(browser)), isExpected);
    });
  }

  test("a guarded premium playlist admits its key for a viewer with an entitlement", async (t) => {
    const guardPremium = ({ url }) => (/media_2(?!.*entitlement=)/.test(url) ? { status: 403 } : undefined);
    const listLines = () =>
      [formatMap("premium"), AES_TAG, formatSegment("premium", 1)].map((line) => line.replace("stream0", "stream2"));
    const viewer = await createViewer(t, { title: "premium" }, listLines, guardPremium);
    const stitchedUrl = viewer.config.url;
    viewer.config.url = `${viewer.cdn.url}/premium/media_0.m3u8`;
    await site.cluster.run("deposit", viewer.account, 1_000_000);
    await (await viewer.open(browser)).waitForPosition(0.1);
    await viewer.page.evaluate(async (url) => {
      await window.chunkpay.spend("quality", 500_000);
      window.player.loadSource(url);
    }, stitchedUrl);
    assert.equal(await waitForAdmission(viewer), true);
  });

  test("an outage of the key table delays the playlist, and does not refuse it", async (t) => {
    let isDown = true;
    const failTable = ({ path }) => (isDown && path.includes("keys-") ? { status: 503 } : undefined);
    const listLines = () => [formatMap("encrypted"), AES_TAG, formatSegment("encrypted", 1)];
    const viewer = await (await createViewer(t, { title: "encrypted" }, listLines, failTable)).open(browser);
    await viewer.waitUntil("it reports the outage", () => viewer.errorCodes.includes("failed"));
    isDown = false;
    await viewer.waitForPosition(0.5);
    assert.deepEqual([viewer.errorCodes, viewer.state.fatalErrors], [["failed"], []]);
  });

  test("an advert gets no key of the stitcher", async (t) => {
    const listLines = (advertUrl) => [formatMap("clear"), AES_TAG, formatSegment(`${advertUrl}/clear`, 1)];
    const viewer = await createViewer(t, { title: "clear" }, listLines);
    assert.equal(await waitForAdmission(await viewer.open(browser)), false);
  });

  test("an MPD gets no key for whole segments", async (t) => {
    const protection = '<ContentProtection schemeIdUri="urn:mpeg:dash:se&#97;:2012"/>$&';
    const addProtection = { alter: (data) => String(data).replace("<Representation", protection) };
    const config = { title: "encrypted", player: "shaka", format: "dash" };
    const viewer = await createViewer(t, config, () => [], failPaths(/\.mpd/, addProtection));
    viewer.config.url = `${viewer.cdn.url}/clear/main.mpd`;
    await viewer.open(browser);
    await viewer.waitUntil("the MPD is refused", () => viewer.errorCodes.includes("not_listed"));
    assert.deepEqual(
      viewer.cdn.requests.filter(({ path }) => path.endsWith(".m4s")),
      [],
    );
  });

  for (const player of ["hls", "shaka", "videojs"]) {
    // With the stitcher's IV, the first box of each segment would be unreadable.
    test(`${player} plays an encrypted title with the signed IVs, around a clear advert`, async (t) => {
      const listLines = (advertUrl) => [
        formatMap("encrypted"),
        AES_TAG,
        formatSegment("encrypted", 1),
        "#EXT-X-KEY:METHOD=NONE",
        formatMap(`${advertUrl}/clear`),
        formatSegment(`${advertUrl}/clear`, 2),
        formatMap("encrypted"),
        AES_TAG,
        formatSegment("encrypted", 3),
      ];
      const viewer = await createViewer(t, { title: "encrypted", player, format: "hls" }, listLines);
      await (await viewer.open(browser)).waitForPosition(4.5);
      assert.deepEqual(viewer.errorCodes, []);
    });

    test(`${player} plays a clear title after an encrypted advert, if an advert host serves the playlist`, async (t) => {
      const listLines = (advertUrl) => [
        formatMap(`${advertUrl.replace("localhost", "127.0.0.1")}/clear`),
        AES_TAG,
        "#EXT-OATCLS-SCTE35:/DAlAAAAAAAAAP/wFAUAAAABf+/+AAAAAH4AAr8gAAEAAAAA",
        formatSegment("clear", 1),
        "#EXT-X-KEY:METHOD=NONE",
        ...[2, 3].map((number) => formatSegment(`${advertUrl.replace("localhost", "127.0.0.1")}/clear`, number)),
      ];
      const encryptAdvert = ({ host }) => (host.startsWith("localhost") ? { alter: encryptSegment } : undefined);
      const viewer = await createViewer(t, { title: "clear", player, format: "hls" }, listLines, encryptAdvert);
      viewer.config.url = viewer.config.url.replace("127.0.0.1", "localhost");
      await (await viewer.open(browser)).waitForPosition(2.5);
      assert.deepEqual(viewer.errorCodes, []);
    });
  }
});
