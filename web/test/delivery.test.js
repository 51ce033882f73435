// What chunkpay verifies, shares and sends on real delivery chains. differential.js checks that they play.
import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { CHUNK_BYTES } from "./cluster.js";
import {
  ADD_CLONE,
  awaitSteering,
  formatCloneManifest,
  insertAdvert,
  isSecondHost,
  rewriteUris,
  signUris,
  startAdvertServer,
} from "./site/chains.js";
import { FORMATS, Site } from "./site/site.js";
import { HEIGHTS, HIGH_ESTIMATE, parseSegmentNumber, publishTitle, TITLE_SECONDS } from "./site/titles.js";

/** This segment starts at 4 s. */
const ALTERED_SEGMENT = 3;
/** This segment starts at 14 s, so a player with a buffer of 10 s requests it after playback has started. */
const LATE_SEGMENT = 8;
/** Longer than the retries and stall timeouts of any player with its default configuration for a first playlist. */
const OUTAGE_MS = 20_000;
const PLAYERS = Object.entries(FORMATS).map(([player, formats]) => ({ player, format: formats.at(-1) }));

const isVideoSegment = (path, number) => path.includes("chunk-stream0") && parseSegmentNumber(path) === number;
const flipLastBit = (data) => data.fill(data.at(-1) ^ 1, data.length - 1);

describe(
  "delivery chains",
  { skip: findSkipReason("chrome"), concurrency: Math.max(4, availableParallelism() >> 2) },
  () => {
    let site, browser, adverts, advertHost;

    before(async () => {
      [site, adverts] = await Promise.all([Site.start(), startAdvertServer()]);
      advertHost = new URL(adverts.url).host;
      browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
      const signAdvert = (path) => (text) => insertAdvert(text, path, `${adverts.url}`);
      const titles = {
        simple: {},
        shared: {},
        unaffordable: {},
        signed: { edits: { "master.m3u8": signUris, "media_0.m3u8": signUris, "media_1.m3u8": signUris } },
        cloned: { edits: ADD_CLONE },
        "single-file": { form: "single-file" },
        // Shaka Packager may list the best rendition first, which is a player's fallback.
        premium: {
          form: "ladder",
          edits: {
            "master.m3u8": (text) => text.replace(/(#EXT-X-STREAM-INF[^]*\n)(#EXT-X-STREAM-INF.*\n.*\n)/, "$2$1"),
          },
          flags: ["--premium", "media_2.m3u8"],
        },
        "with-advert": { edits: { "media_0.m3u8": signAdvert("media_0"), "media_1.m3u8": signAdvert("media_1") } },
      };
      await Promise.all(Object.entries(titles).map(([name, title]) => publishTitle(site.cluster, name, title)));
    });

    after(async () => {
      await site?.stop();
      await browser?.close();
      adverts?.stop();
    });

    /** Opens a viewer for the duration of test `t`. `prepare` may change its configuration. */
    async function openViewer(t, config, intercept = () => undefined, prepare = () => undefined) {
      const viewer = await site.createViewer({ title: "simple", bufferSeconds: 10, ...config });
      t.after(() => viewer.dispose());
      viewer.cdn.intercept = (request) => intercept(request, viewer);
      prepare(viewer.config, viewer.cdn);
      return viewer.open(browser);
    }

    const waitForError = (viewer, code) =>
      viewer.waitUntil(`it reports ${code}`, () => viewer.errorCodes.includes(code));

    /** Checks that the altered segment is reported, and is not buffered by the time that playback reaches it. */
    async function expectRefusal(viewer, code = "integrity") {
      await waitForError(viewer, code);
      await viewer.waitUntil(
        "it reaches the segment or gives up",
        ({ currentTime, fatalErrors }) => currentTime > 3.5 || fatalErrors.length > 0,
      );
      const isBuffered = (seconds) => {
        const { buffered } = document.querySelector("video") ?? { buffered: [] };
        return Array.from(buffered, (_, index) => index).some(
          (index) => buffered.start(index) < seconds && seconds < buffered.end(index),
        );
      };
      assert.equal(await viewer.page.evaluate(isBuffered, 2 * ALTERED_SEGMENT - 1), false);
    }

    async function openUploader(t, title) {
      const uploader = await openViewer(t, { title, bufferSeconds: 80, options: { settings: { upload: true } } });
      await uploader.waitUntil(
        "it has buffered",
        ({ bufferedEnd, statistics }) => bufferedEnd > 70 && statistics?.connected,
      );
    }

    for (const config of PLAYERS) {
      test(`player ${config.player} never gets an altered segment`, async (t) => {
        await expectRefusal(
          await openViewer(t, config, ({ path }) => isVideoSegment(path, ALTERED_SEGMENT) && { alter: flipLastBit }),
        );
      });

      test(`player ${config.player} never gets an altered top playlist`, async (t) => {
        const viewer = await openViewer(
          t,
          config,
          ({ path }) => /master|main/.test(path) && { alter: (data) => `${data}\n` },
        );
        await waitForError(viewer, "integrity");
        assert.deepEqual(
          viewer.cdn.requests.filter(({ path }) => /media_|stream/.test(path)),
          [],
        );
      });
    }

    for (const [config, title] of [...PLAYERS.map((config) => [config, "cloned"]), [PLAYERS.at(-1), undefined]]) {
      test(`player ${config.player} verifies ${title ? "the next title" : "a source that is set again"}`, async (t) => {
        const viewer = await openViewer(t, config);
        await viewer.waitForPosition(1);
        // Earlier segments may come from the cache.
        viewer.cdn.intercept = ({ path }) => isVideoSegment(path, 11) && { alter: flipLastBit };
        viewer.run("loadNext", { url: viewer.config.url.replace("simple", title ?? "simple"), title });
        await waitForError(viewer, "integrity");
        assert.deepEqual(
          viewer.state.fatalErrors.filter((error) => error.startsWith("loadNext")),
          [],
        );
      });
    }

    test("verifies a redirected title with peers switched off", async (t) => {
      const intercept = ({ path }) =>
        path.startsWith("/moved/")
          ? { path: path.replace("/moved/", "/simple/"), alter: isVideoSegment(path, 10) && flipLastBit }
          : path.includes("/master") && { status: 302, headers: { Location: path.replace("/simple/", "/moved/") } };
      const viewer = await openViewer(t, { options: { settings: { originOnly: true } } }, intercept);
      await waitForError(viewer, "integrity");
    });

    test("verifies the segments on a host that only the steering manifest names", async (t) => {
      const intercept = ({ path, host }) =>
        isVideoSegment(path, ALTERED_SEGMENT) &&
        (host.startsWith("localhost") ? { alter: flipLastBit } : { status: 404 });
      await expectRefusal(await openViewer(t, { title: "cloned" }, awaitSteering(isSecondHost, intercept)));
    });

    for (const [name, code] of [
      ["media_0.m3u8", "integrity"],
      ["forged.m3u8", "not_listed"],
    ]) {
      test(`reports ${code} when a steering manifest replaces a rendition's URI with ${name}`, async (t) => {
        const intercept = ({ path, host }) => {
          const uris = { video: `http://${host}/other/${name}` };
          if (path.endsWith("steering.json")) return { body: formatCloneManifest({ "PER-VARIANT-URIS": uris }) };
          if (!path.startsWith("/other/")) return isVideoSegment(path, ALTERED_SEGMENT) && { status: 404 };
          return {
            path: path.replace("/other/", "/cloned/").replace("forged", "media_0"),
            alter: isVideoSegment(path, ALTERED_SEGMENT) && flipLastBit,
          };
        };
        const isSteered = ({ path }) => path.startsWith("/other/");
        await waitForError(await openViewer(t, { title: "cloned" }, awaitSteering(isSteered, intercept)), code);
      });
    }

    test("verifies the segments of a playlist that the CDN has redirected", async (t) => {
      const intercept = ({ path }) =>
        path.startsWith("/moved/")
          ? { path: path.replace("/moved/", "/simple/"), alter: isVideoSegment(path, ALTERED_SEGMENT) && flipLastBit }
          : path.includes("/media_") && { status: 302, headers: { Location: path.replace("/simple/", "/moved/") } };
      await expectRefusal(await openViewer(t, {}, intercept));
    });

    test("plays and verifies a title that the page opens on another CDN than titleUrl", async (t) => {
      const intercept = ({ path }) => ({
        path: path.replace("/other/place/", "/simple/"),
        alter: isVideoSegment(path, ALTERED_SEGMENT) && flipLastBit,
      });
      const viewer = await openViewer(t, {}, intercept, (config) => {
        config.options.titleUrl = config.url;
        config.url = config.url.replace("127.0.0.1", "localhost").replace("/simple/", "/other/place/");
      });
      await expectRefusal(viewer);
      await viewer.waitForPosition(1);
    });

    test("plays an advert that a signed playlist names, whose files have the names of the title's", async (t) => {
      const viewer = await openViewer(t, { title: "with-advert" });
      await viewer.waitUntil("it shows the advert", ({ videoHeight }) => videoHeight === 90);
      await viewer.waitUntil("it shows the title again", ({ videoHeight }) => videoHeight === HEIGHTS[1]);
      assert.deepEqual(viewer.state.errors, []);
    });

    test("verifies a title after the operator has switched peers off", async (t) => {
      // The switch is for a whole cluster, so this test has its own.
      const ownSite = await Site.start();
      t.after(() => ownSite.stop());
      await ownSite.cluster.run("settings", "--rollout", 0);
      await publishTitle(ownSite.cluster, "simple");
      const viewer = await ownSite.createViewer({ title: "simple" });
      viewer.cdn.intercept = async ({ path }) => {
        if (!isVideoSegment(path, ALTERED_SEGMENT)) return undefined;
        await viewer.waitUntil("peers are off", ({ statistics }) => statistics?.peersEnabled === false);
        return { alter: flipLastBit };
      };
      await expectRefusal(await viewer.open(browser));
    });

    test("verifies a title after the viewer has switched peers off", async (t) => {
      const config = { options: { settings: { originOnly: true } } };
      await expectRefusal(
        await openViewer(t, config, ({ path }) => isVideoSegment(path, ALTERED_SEGMENT) && { alter: flipLastBit }),
      );
      const viewer = await openViewer(t, config, ({ path }) => path.includes("/chunkpay.") && { status: 404 });
      await viewer.waitUntil("it fails", ({ fatalErrors }) => fatalErrors.length > 0);
      assert.deepEqual([viewer.errorCodes, viewer.state.videoHeight], [["origin_not_found"], 0]);
    });

    test("waits for Retry-After before it asks for the manifest again", async (t) => {
      const times = [];
      const intercept = ({ path }) =>
        path.endsWith(".manifest") && times.push(Date.now()) === 1 && { status: 429, headers: { "Retry-After": "2" } };
      const viewer = await openViewer(t, {}, intercept);
      await viewer.waitForPosition(1);
      assert.deepEqual([times.length, times[1] - times[0] >= 1990, viewer.state.errors], [2, true, []]);
    });

    /** Returns an `intercept` that answers with `plan` for `OUTAGE_MS` from the first request that `isAffected`. */
    function failTemporarily(isAffected, plan) {
      let endsAt;
      return (request) => isAffected(request) && Date.now() < (endsAt ??= Date.now() + OUTAGE_MS) && plan;
    }

    for (const [player, file, plan] of [
      ["hls", "chunkpay.manifest", { status: 503 }],
      ["hls", "chunkpay.manifest", { status: 429, headers: { "Retry-After": "8" } }],
      ["videojs", "chunkpay.manifest", { isReset: true }],
      ["dash", "chunkpay.manifest", { status: 500 }],
      ["shaka", "chunkpay.manifest", { status: 503 }],
      ["shaka", "chunkpay.pages", { status: 503 }],
    ]) {
      test(`${player} plays, verifies and connects after an outage of ${file} with ${JSON.stringify(plan)}`, async (t) => {
        const failFile = failTemporarily(({ path }) => path.includes(file), plan);
        const intercept = (request) =>
          failFile(request) || (isVideoSegment(request.path, LATE_SEGMENT) && { alter: flipLastBit });
        const viewer = await openViewer(t, { player }, intercept);
        await viewer.waitUntil(
          "it plays or fails",
          ({ currentTime, fatalErrors }) => currentTime > 1 || fatalErrors.length > 0,
        );
        assert.deepEqual(viewer.state.fatalErrors, []);
        await viewer.waitUntil("it is connected", ({ statistics }) => statistics?.connected);
        await waitForError(viewer, "integrity");
      });
    }

    test("plays after an outage of the manifest on a CDN that refuses the query of titleUrl for it", async (t) => {
      const isManifestFile = ({ path }) => path.includes("/chunkpay.");
      const failFile = failTemporarily(isManifestFile, { status: 503 });
      const intercept = (request) =>
        isManifestFile(request) && request.url.includes("?") ? { status: 403 } : failFile(request);
      const viewer = await openViewer(t, {}, intercept, (config) => (config.url += "?signature=1"));
      await viewer.waitUntil(
        "it plays or fails",
        ({ currentTime, fatalErrors }) => currentTime > 1 || fatalErrors.length > 0,
      );
      assert.deepEqual(viewer.state.fatalErrors, []);
    });

    test("completes short ranges, and does not report them as tampering", async (t) => {
      const viewer = await openViewer(t, { title: "single-file" }, () => ({ maxRangeBytes: 100_000 }));
      await viewer.waitForPosition(5);
      assert.deepEqual([viewer.state.errors, viewer.state.fatalErrors], [[], []]);
    });

    test("sends the headers of the player's own hooks, and of prepareRequest, with the page's cookies", async (t) => {
      const viewer = await openViewer(t, { hasHooks: true, options: { credentials: "include" } });
      await viewer.waitForPosition(1);
      for (const { path, headers } of viewer.cdn.requests) {
        const playerHeader = path.includes("/chunkpay.") ? undefined : "player";
        assert.deepEqual(
          [headers["x-player"], headers["x-prepared"], headers.cookie],
          [playerHeader, "prepared", "session=1"],
          path,
        );
      }
    });

    for (const hookLevel of ["global", "player"]) {
      test(`sends the token of a ${hookLevel} request hook of video.js, and verifies the response`, async (t) => {
        const intercept = ({ url, path }) =>
          !path.includes("/chunkpay.") && !url.endsWith("?token=1")
            ? { status: 403 }
            : isVideoSegment(path, ALTERED_SEGMENT) && { alter: flipLastBit };
        const viewer = await openViewer(t, { player: "videojs", hookLevel }, intercept);
        await expectRefusal(viewer);
        assert.deepEqual(viewer.errorCodes, ["integrity"]);
      });
    }

    test("adds the query of titleUrl only for a CDN that refuses URLs without it", async (t) => {
      const addQuery = (config) => (config.url += "?directory=a%2Fb");
      const lenient = await openViewer(t, { title: "signed" }, undefined, addQuery);
      const intercept = ({ url }) => !url.endsWith("directory=a%2Fb") && { status: 403 };
      const strict = await openViewer(t, { title: "signed" }, intercept, addQuery);
      await Promise.all([lenient.waitForPosition(2), strict.waitForPosition(2)]);
      const findSegmentUrl = ({ cdn }) => cdn.requests.find(({ path }) => isVideoSegment(path, 1)).url;
      const writtenUrl = "/signed/chunk-stream0-00001.m4s?signature=chunk-stream0-00001.m4s%2B";
      assert.deepEqual([lenient, strict].map(findSegmentUrl), [writtenUrl, `${writtenUrl}&directory=a%2Fb`]);
    });

    test("plays a title whose query is valid only for its top playlist", async (t) => {
      const intercept = ({ url, path }) => url.includes("?") !== path.includes("master") && { status: 403 };
      await (await openViewer(t, {}, intercept, (config) => (config.url += "?signature=master"))).waitForPosition(2);
    });

    test("fills the player's own buffer when it cannot buy", async (t) => {
      await openUploader(t, "unaffordable");
      const config = { title: "unaffordable", bufferSeconds: 0 };
      const removeGateway = (config, cdn) => (config.options.swarm.gatewayUrl = cdn.url);
      for (const viewer of [await openViewer(t, config), await openViewer(t, config, undefined, removeGateway)]) {
        // A paused player's segments never become urgent.
        await viewer.waitForPosition(0.1);
        viewer.run("pause");
        await viewer.waitUntil("it has buffered the title", ({ bufferedEnd }) => bufferedEnd > TITLE_SECONDS - 1);
      }
    });

    test("buys segments whose URLs are signed one by one", async (t) => {
      await openUploader(t, "signed");
      const intercept = ({ url, path }) =>
        !/master|chunkpay/.test(path) && !url.endsWith(`?signature=${path.split("/").at(-1)}%2B`) && { status: 403 };
      const viewer = await openViewer(t, { title: "signed", isFunded: true }, intercept);
      await viewer.waitForStatistic("peerBytes", 6 * CHUNK_BYTES);
      assert.deepEqual(
        viewer.cdn.requests.filter(({ status }) => status === 403),
        [],
      );
    });

    describe("playlists that are rewritten for each viewer", { concurrency: true }, () => {
      /** Moves the title's files to URLs that only the page's mapping relates to the manifest, and adds adverts. */
      const stitch =
        (repeatCount, alterSegment) =>
        ({ path }) => {
          const [, title, name] = /^\/session-7\/([^/]+)\/(.*)/.exec(path) ?? [];
          if (name) return { path: `/${title}/${name}`, alter: isVideoSegment(name, ALTERED_SEGMENT) && alterSegment };
          const rewrite = (text) => rewriteUris(text, (uri) => `/session-7/${path.split("/")[1]}/${uri}`);
          const alter = (data) =>
            repeatCount ? insertAdvert(rewrite(`${data}`), path, adverts.url, repeatCount) : rewrite(`${data}`);
          return path.includes("/media_") && { alter };
        };
      const optIn = (advertHosts) => ({
        options: { rewrittenPlaylists: { advertHosts } },
        mapping: "^/session-7/[^/]+/(.*)",
      });

      test("are refused without the option", async (t) =>
        waitForError(await openViewer(t, {}, stitch(1)), "integrity"));

      test("still have their segments verified", async (t) =>
        expectRefusal(await openViewer(t, optIn([]), stitch(0, flipLastBit))));

      test("may not name a host that the page has not listed", async (t) =>
        expectRefusal(await openViewer(t, optIn(["ads.example"]), stitch(1)), "not_listed"));

      test("let each player buy the title after an advert of 20 s", async (t) => {
        await openUploader(t, "shared");
        const watch = async (player) => {
          const viewer = await openViewer(
            t,
            { title: "shared", player, isFunded: true, ...optIn([advertHost]) },
            stitch(5),
          );
          await viewer.waitUntil("it shows the advert", ({ videoHeight }) => videoHeight === 90);
          // The module's start and the pairing must not race with the advert, so the advert is slow until each is done.
          // A pause would end the pairing.
          const setRate = (rate) =>
            viewer.page.evaluate((rate) => (document.querySelector("video").playbackRate = rate), rate);
          const delayUntil = async (description, check) => {
            await setRate(0.15);
            await viewer.waitUntil(description, ({ statistics }) => statistics && check(statistics));
            await setRate(1);
          };
          await delayUntil("it is connected", ({ connected }) => connected);
          await viewer.waitUntil("it has buffered the advert", ({ bufferedEnd }) => bufferedEnd > 21);
          await delayUntil("a peer delivers", ({ peerBytes }) => peerBytes > 0);
          await viewer.waitForPosition(30);
          const { peerBytes, originBytes } = await viewer.close();
          assert.ok(
            peerBytes > originBytes,
            `player ${player}: ${peerBytes} bytes from peers, ${originBytes} from the origin`,
          );
          assert.deepEqual(viewer.state.errors, []);
        };
        await Promise.all(["hls", "shaka", "videojs"].map(watch));
      });
    });

    describe("a premium rendition", { concurrency: true }, () => {
      const isPremiumSegment = (path) => path.includes("chunk-stream2");
      const listCarriers = ({ url, headers }) =>
        [
          url.includes("entitlement=") && "query",
          headers["chunkpay-entitlement"] && "header",
          headers.cookie?.includes("chunkpay_entitlement=") && "cookie",
        ].filter(Boolean);

      for (const [index, config] of [
        ...PLAYERS,
        { player: "shaka", format: "hls" },
        { player: "videojs", format: "hls" },
      ].entries()) {
        const entitlementIn = ["query", "header", "cookie"][index % 3];
        test(`is locked in player ${config.player} on ${config.format}, until the ${entitlementIn} has an entitlement`, async (t) => {
          const intercept = (request) =>
            request.path.includes("stream2") && listCarriers(request).length === 0 && { status: 403 };
          const viewer = await openViewer(
            t,
            { title: "premium", ...config, ...HIGH_ESTIMATE, options: { entitlementIn } },
            intercept,
          );
          await viewer.waitUntil(
            "it plays the best free rendition",
            ({ currentTime, videoHeight }) => currentTime > 3 && videoHeight === HEIGHTS[1],
          );
          assert.deepEqual(
            viewer.cdn.requests.filter(({ path }) => isPremiumSegment(path)),
            [],
          );
          await site.cluster.run("deposit", viewer.account, 1_000_000);
          await viewer.page.evaluate(() => window.chunkpay.spend("quality", 500_000));
          await viewer.waitUntil("it plays the premium rendition", ({ videoHeight }) => videoHeight === HEIGHTS[2]);
          for (const request of viewer.cdn.requests) {
            if (isPremiumSegment(request.path)) assert.deepEqual(listCarriers(request), [entitlementIn], request.url);
            // A browser sends a cookie with every request to its domain.
            else if (entitlementIn !== "cookie" && !request.path.includes("stream2"))
              assert.deepEqual(listCarriers(request), [], request.url);
          }
        });
      }

      test("stays locked when capLevelToPlayerSize follows a resize", async (t) => {
        const hlsConfig = { ...HIGH_ESTIMATE.hlsConfig, capLevelToPlayerSize: true };
        const viewer = await openViewer(t, { title: "premium", hlsConfig });
        for (const [width, expectedCap] of [
          [20, 0],
          [1000, 1],
        ]) {
          await viewer.page.evaluate((width) => (document.querySelector("video").width = width), width);
          await viewer.waitUntil(`the cap is ${expectedCap}`, () =>
            viewer.page.evaluate((cap) => window.player?.autoLevelCapping === cap, expectedCap),
          );
        }
        await viewer.waitForPosition(viewer.state.currentTime + 6);
        assert.deepEqual(
          viewer.cdn.requests.filter(({ path }) => isPremiumSegment(path)),
          [],
        );
      });
    });
  },
);
