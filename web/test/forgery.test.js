// Each player on each form of title, behind a CDN that forges media, also for paths and ranges that the title lacks.
// A forged file is playable and holds a marker, which the page looks for in all that reaches the decoder.
import assert from "node:assert/strict";
import { cp, readFile, writeFile } from "node:fs/promises";
import { availableParallelism } from "node:os";
import { basename, join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { findSkipReason, launchBrowser } from "./browser.js";
import { addInterstitial, formatCloneManifest, insertAdvert, rewriteUris, startAdvertServer } from "./site/chains.js";
import { FORMATS, Site } from "./site/site.js";
import { addMarker, encodeTitle, MARKER, parseSegmentNumber, publishTitle } from "./site/titles.js";

const ADVERT_HEIGHT = 90;
/** The others are genuine, so that each case also shows that its form plays. Shaka first reads the middle and the last. */
const FORGED_SEGMENT = 5;
const ALL_PLAYERS = Object.entries(FORMATS).flatMap(([player, formats]) => formats.map((format) => [player, format]));
const [HLS_PLAYERS, DASH_PLAYERS] = ["hls", "dash"].map((name) => ALL_PLAYERS.filter(([, format]) => format === name));
const INTERSTITIAL_PLAYERS = HLS_PLAYERS.slice(0, 2);

const editMediaPlaylists = (edit) =>
  Object.fromEntries(["media_0.m3u8", "media_1.m3u8"].map((name) => [name, (text) => edit(text, name)]));
const doubleSlashes = (text) => text.replaceAll("chunk-", ".//chunk-");
/** Lengthens the title, so that players ask for a segment that it lacks. */
const roundDurationUp = (text) => text.replace(/(?<=mediaPresentationDuration=")[^"]+/, "PT6.5S");

/** Serves the title's file of the same name for any directory, and forges a video segment. */
function forgeSegments(title) {
  return ({ path }) => ({
    path: `/${title}/${basename(path)}`.replace(/\/(?=[0-9a-f]{32}$)/, "/chunkpay.pages/"),
    alter: path.includes("stream0") && parseSegmentNumber(path) === FORGED_SEGMENT && addMarker,
  });
}

describe(
  "a CDN that forges media",
  { skip: findSkipReason("chrome"), concurrency: Math.max(4, availableParallelism() >> 2) },
  () => {
    let site, browser, adverts;

    /** Returns the period of an advert, or of a remote element. */
    async function formatAdvertPeriod() {
      const [period] = /<Period[^]*<\/Period>/.exec(await readFile(join(adverts.directory, "main.mpd"), "utf8"));
      return period.replace(/<Period[^>]*>/, `<Period id="advert" duration="PT4S"><BaseURL>${adverts.url}/</BaseURL>`);
    }

    const prependPeriod = (period) => (text) =>
      text
        .replace(/<Period[^>]*>/, `${period}<Period id="0" duration="PT12S">`)
        .replace(/(?<=mediaPresentationDuration=")[^"]+/, "PT16S");

    before(async () => {
      [site, adverts] = await Promise.all([Site.start(), startAdvertServer()]);
      browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
      const period = await formatAdvertPeriod();
      adverts.intercept = ({ path }) =>
        ({
          "/period.xml": { body: period },
          "/assets.json": { body: JSON.stringify({ ASSETS: [{ URI: `${adverts.url}/master.m3u8`, DURATION: 4 }] }) },
          "/subtitles.vtt": { body: "WEBVTT\n\n00:00.000 --> 00:10.000\nText\n" },
        })[path];
      const defineHost = (text) => text.replace("#EXTM3U", `$&\n#EXT-X-DEFINE:NAME="host",VALUE="${adverts.url}"`);
      const titles = {
        short: {},
        next: {},
        "single-file": { form: "short-single-file" },
        indexed: { form: "indexed" },
        slashes: { edits: { ...editMediaPlaylists(doubleSlashes), "main.mpd": doubleSlashes } },
        "low-latency": {
          edits: { "main.mpd": (text) => text.replaceAll("<SegmentTemplate ", '$&availabilityTimeComplete="false" ') },
        },
        rounded: { form: "numbered", edits: { "main.mpd": roundDurationUp } },
        advert: {
          edits: {
            ...editMediaPlaylists((text, name) => defineHost(insertAdvert(text, name, "{$host}"))),
            "main.mpd": prependPeriod(period),
          },
        },
        remote: {
          edits: {
            "main.mpd": prependPeriod(`<Period xlink:href="${adverts.url}/period.xml" xlink:actuate="onLoad"/>`),
          },
        },
        interstitial: {
          edits: editMediaPlaylists((text) => addInterstitial(text, `X-ASSET-LIST="${adverts.url}/assets.json"`)),
        },
      };
      await Promise.all(
        Object.entries(titles).map(([name, title]) => publishTitle(site.cluster, name, { form: "short", ...title })),
      );
    });

    after(async () => {
      await site?.stop();
      await browser?.close();
      adverts?.stop();
    });

    /** Adds a test for each of `players`. `run` gets a viewer that is not yet open, and whose CDN forges segments. */
    function addTests(name, players, { title = "short", ...config }, run) {
      for (const [player, format] of players) {
        test(`${name}: player ${player}, format ${format}`, async (t) => {
          const options = { swarm: undefined, ...config.options };
          const viewer = await site.createViewer({ title, player, format, forgeryMarker: MARKER, ...config, options });
          t.after(() => viewer.dispose());
          viewer.cdn.intercept = forgeSegments(title);
          await run(viewer);
        });
      }
    }

    const waitForForgery = (viewer, isEnded) =>
      viewer.waitUntil("the forgery is refused or appended", (state) => state.forgedAppendCount > 0 || isEnded(state));

    async function expectRefusal(viewer, codes = ["integrity"]) {
      await waitForForgery(viewer, () => codes.some((code) => viewer.errorCodes.includes(code)));
      // The player retries, or appends what it has loaded in parallel.
      await sleep(1000);
      assert.equal(viewer.state.forgedAppendCount, 0);
    }

    /** Holds the forged responses until `isReady`, since a player that gives up may never show a frame. */
    async function playUntilForgery(viewer, isReady = ({ currentTime }) => currentTime > 0.1) {
      const { intercept } = viewer.cdn;
      let releaseForgery;
      const ready = new Promise((resolve) => (releaseForgery = resolve));
      viewer.cdn.intercept = async (request) => {
        const plan = await intercept(request);
        if (plan?.alter) await ready;
        return plan;
      };
      await viewer.open(browser);
      await viewer.waitUntil("it plays", isReady);
      assert.deepEqual(viewer.state.errors, []);
      releaseForgery();
    }

    const playAndExpectRefusal = (viewer) => playUntilForgery(viewer).then(() => expectRefusal(viewer));

    addTests("the plain player appends a forgery", ALL_PLAYERS, { isPlain: true }, async (viewer) => {
      await viewer.open(browser);
      await viewer.waitUntil("it appends a forgery", ({ forgedAppendCount }) => forgedAppendCount > 0);
    });

    addTests("separate segments", ALL_PLAYERS, {}, playAndExpectRefusal);
    addTests("URIs with a doubled slash", ALL_PLAYERS, { title: "slashes" }, playAndExpectRefusal);
    addTests("a low-latency MPD", DASH_PLAYERS, { title: "low-latency" }, playAndExpectRefusal);

    for (const [name, title, isGenuine] of [
      ["every response", "short", (path) => path.includes("/chunkpay.")],
      ["every range of a single file", "single-file", (path) => /\/chunkpay\.|\.(m3u8|mpd)$/.test(path)],
    ]) {
      addTests(name, ALL_PLAYERS, { title }, async (viewer) => {
        // A forged playlist is valid, and names the forged segments.
        const forgeFile = (data) => (/^[#<]/.test(`${data}`) ? `${data}\n` : Buffer.alloc(data.length, MARKER));
        viewer.cdn.intercept = ({ path }) => !isGenuine(path) && { alter: forgeFile };
        await expectRefusal(await viewer.open(browser));
        assert.equal(viewer.state.bufferedEnd, 0);
      });
    }

    addTests("a single file", ALL_PLAYERS, { title: "single-file" }, (viewer) => {
      viewer.cdn.intercept = ({ path, headers }) => {
        const [, start, last] = /(\d+)-(\d+)/.exec(headers.range)?.map(Number) ?? [];
        const isForged = path.includes("stream0") && start > 350_000 && start < 450_000;
        return { alter: isForged && ((data) => (addMarker(data.subarray(0, last + 1)), data)) };
      };
      return playAndExpectRefusal(viewer);
    });

    addTests("an index that points past the end of its file", DASH_PLAYERS, { title: "indexed" }, async (viewer) => {
      const signed = await readFile(join(await encodeTitle("indexed"), "video.mp4"));
      const indexStart = signed.indexOf("sidx") - 4;
      const indexEnd = indexStart + signed.readUInt32BE(indexStart);
      const segments = Buffer.from(signed.subarray(indexEnd));
      addMarker(segments.subarray(0, segments.indexOf("moof", 100) - 4));
      const body = Buffer.concat([signed, segments]);
      // The field first_offset has 32 bits in version 0 of the box, and 64 bits in version 1.
      body.writeUInt32BE(segments.length, indexStart + (signed[indexStart + 8] === 0 ? 24 : 32));
      viewer.cdn.intercept = ({ path }) => path.endsWith("video.mp4") && { body };
      await expectRefusal(await viewer.open(browser));
    });

    addTests("a last segment that the title lacks", DASH_PLAYERS, { title: "rounded" }, async (viewer) => {
      viewer.cdn.intercept = ({ path }) =>
        path.endsWith("stream0-00004.m4s") && { path: path.replace("00004", "00001"), alter: addMarker };
      await expectRefusal(await viewer.open(browser), ["not_listed"]);
    });

    addTests("steering to a host with a path", [["dash", "dash"]], {}, async (viewer) => {
      const { account, cdn, config } = viewer;
      const elements = `<BaseURL serviceLocation="A">${cdn.url}/${account}/</BaseURL>
      <ContentSteering defaultServiceLocation="A" queryBeforeStart="true">${cdn.url}/steering.json</ContentSteering>`;
      await publishTitle(site.cluster, account, {
        form: "short",
        edits: { "main.mpd": (text) => text.replace("<Period", `${elements}$&`) },
      });
      [config.url, config.options.title] = [config.url.replace("short", account), account];
      const body = formatCloneManifest({ HOST: `localhost:${new URL(cdn.url).port}/mirror` });
      cdn.intercept = (request) => (request.path === "/steering.json" ? { body } : forgeSegments(account)(request));
      await playAndExpectRefusal(viewer);
      assert.ok(
        cdn.requests.some(({ path }) => path.startsWith("/mirror/") && parseSegmentNumber(path) === FORGED_SEGMENT),
      );
    });

    for (const [name, title] of [
      ["with its Chunkpay", "next"],
      ["without its Chunkpay", undefined],
    ]) {
      addTests(`the next title ${name}`, ALL_PLAYERS, {}, async (viewer) => {
        viewer.cdn.intercept = (request) => request.path.startsWith("/next/") && forgeSegments("next")(request);
        await (await viewer.open(browser)).waitForPosition(0.1);
        viewer.run("loadNext", { url: viewer.config.url.replace("short", "next"), title });
        await expectRefusal(viewer);
      });
    }

    addTests("a title that Shaka preloads", [["shaka", "dash"]], {}, async (viewer) => {
      viewer.cdn.intercept = ({ path }) => /next.*chunk-stream0/.test(path) && { alter: addMarker };
      await (await viewer.open(browser)).waitForPosition(0.1);
      const url = viewer.config.url.replace("short", "next");
      await viewer.page.evaluate(
        (url) => void window.player.preload(url).then((preload) => window.player.load(preload)),
        url,
      );
      await expectRefusal(viewer);
    });

    for (const method of ["HEAD", "GET"]) {
      const config = { options: { rewrittenPlaylists: { advertHosts: [] } } };
      addTests(
        `the media type of a file, in the response to ${method}`,
        [["shaka", "dash"]],
        config,
        async (viewer) => {
          viewer.config.url = viewer.config.url.replace("main.mpd", "stream");
          const file = { path: "/indexed/video.mp4", headers: { "Content-Type": "video/mp4" } };
          let requestCount = 0;
          viewer.cdn.intercept = ({ path }) => {
            if (!path.endsWith("stream")) return undefined;
            return method === "GET" && ++requestCount === 1 ? { status: 403 } : file;
          };
          await viewer.open(browser);
          await viewer.waitUntil("it plays or fails", (state) => state.videoHeight || state.fatalErrors.length);
          assert.equal(viewer.state.videoHeight, 0);
        },
      );
    }

    for (const mediaType of ["audio/mpegurl", "application/vnd.apple.mpegurl"]) {
      const config = { options: { rewrittenPlaylists: { advertHosts: [] } } };
      addTests(`a source of the media type ${mediaType}`, [["shaka", "hls"]], config, (viewer) => {
        viewer.config.url = viewer.config.url.replace("master.m3u8", "stream");
        const playlist = { path: "/short/master.m3u8", headers: { "Content-Type": mediaType } };
        viewer.cdn.intercept = (request) =>
          request.path.endsWith("stream") ? playlist : forgeSegments("short")(request);
        return playAndExpectRefusal(viewer);
      });
    }

    addTests("a redirect into the directory of another rendition", HLS_PLAYERS, {}, async (viewer) => {
      const title = join(site.cluster.directory, viewer.account);
      const copyRendition = (form, name) =>
        encodeTitle(form).then((path) => cp(path, join(title, name), { recursive: true }));
      await Promise.all([copyRendition("short", "main"), copyRendition("advert", "other")]);
      const variants = ["main", "other"].map(
        (name, index) => `#EXT-X-STREAM-INF:BANDWIDTH=${1000 * 1e6 ** index}\n${name}/media_0.m3u8\n`,
      );
      await writeFile(join(title, "master.m3u8"), `#EXTM3U\n${variants.join("")}`);
      await site.cluster.publish(title, viewer.account);
      [viewer.config.url, viewer.config.options.title] = [
        viewer.config.url.replace("short", viewer.account),
        viewer.account,
      ];
      viewer.cdn.intercept = ({ path }) =>
        path.endsWith("main/media_0.m3u8")
          ? { status: 302, headers: { Location: "../other/moved.m3u8" } }
          : { path: path.replace("other/moved", "main/media_0") };
      await viewer.open(browser);
      await viewer.waitUntil("it reports an error", ({ errors }) => errors.length > 0);
      assert.match(viewer.state.errors[0].message, /another rendition/);
    });

    const isAdvertShown = ({ shownHeights }) => shownHeights?.includes(ADVERT_HEIGHT);
    const showAdvertAndExpectRefusal = (viewer) =>
      playUntilForgery(viewer, isAdvertShown).then(() => expectRefusal(viewer));

    addTests(
      "an advert that a signed playlist names",
      ALL_PLAYERS.filter(([player, format]) => player !== "videojs" || format === "hls"),
      { title: "advert" },
      showAdvertAndExpectRefusal,
    );
    addTests("a remote period", DASH_PLAYERS.slice(0, 2), { title: "remote" }, showAdvertAndExpectRefusal);
    addTests("a signed interstitial", INTERSTITIAL_PLAYERS, { title: "interstitial" }, async (viewer) => {
      viewer.cdn.intercept = () => undefined;
      await viewer.open(browser);
      await viewer.waitUntil("it shows the advert", isAdvertShown);
      assert.deepEqual(viewer.state.errors, []);
    });

    addTests("subtitles that the page adds", DASH_PLAYERS.slice(0, 2), {}, async (viewer) => {
      viewer.config.subtitlesUrl = `${adverts.url}/subtitles.vtt?${viewer.account}`;
      await playUntilForgery(
        viewer,
        ({ currentTime }) => currentTime > 1 && adverts.requests.some(({ url }) => url.endsWith(viewer.account)),
      );
      await expectRefusal(viewer);
    });

    addTests(
      "the server of an advert chooses its bytes, and none of the title's",
      [["hls", "hls"]],
      {},
      async (viewer) => {
        const { account, cdn, config } = viewer;
        const edits = editMediaPlaylists((text, name) => insertAdvert(text, name, `${cdn.url}/adverts`));
        await publishTitle(site.cluster, account, { form: "short", edits });
        [config.url, config.options.title] = [config.url.replace("short", account), account];
        const forgeTitle = ({ path }) => ({
          alter: path.includes("stream0") && parseSegmentNumber(path) === FORGED_SEGMENT && addMarker,
        });
        cdn.intercept = async ({ path }) => {
          if (!path.startsWith("/adverts/")) return forgeTitle({ path });
          const body = await readFile(join(adverts.directory, basename(path)));
          return { body: path.includes("chunk-stream0") ? addMarker(body) : body };
        };
        await playUntilForgery(
          viewer,
          ({ forgedAppendCount, bufferedEnd }) => forgedAppendCount > 0 && bufferedEnd > 10,
        );
        const advertAppendCount = viewer.state.forgedAppendCount;
        await viewer.waitUntil("it refuses the title's forged segment", () => viewer.errorCodes.includes("integrity"));
        await sleep(1000);
        assert.equal(viewer.state.forgedAppendCount, advertAppendCount);
      },
    );

    const stitch = (viewer, edit) =>
      (viewer.cdn.intercept = ({ path }) => path.includes("/media_") && { alter: (data) => edit(`${data}`, path) });
    const stitchInterstitial = (viewer) =>
      stitch(viewer, (text) => addInterstitial(text, `X-ASSET-URI="${adverts.url}/master.m3u8?${viewer.account}"`));
    const createOptIn = () => ({ options: { rewrittenPlaylists: { advertHosts: [] } } });

    for (const [title, players] of [
      ["single-file", ALL_PLAYERS],
      ["indexed", DASH_PLAYERS],
    ]) {
      addTests(
        `the publisher's ranges of the stitched title ${title}`,
        players,
        { title, ...createOptIn() },
        async (viewer) => {
          viewer.cdn.intercept = () => undefined;
          await viewer.open(browser);
          await viewer.waitUntil(
            "it plays or fails",
            ({ currentTime, errors }) => currentTime > 0.1 || errors.length > 0,
          );
          assert.deepEqual(viewer.state.errors, []);
        },
      );
    }

    addTests("a stitched interstitial on an unlisted host", INTERSTITIAL_PLAYERS, createOptIn(), async (viewer) => {
      stitchInterstitial(viewer);
      await (
        await viewer.open(browser)
      ).waitUntil("it passes the advert", (state) => isAdvertShown(state) || state.currentTime > 3);
      assert.deepEqual(
        [viewer.errorCodes, adverts.requests.filter(({ url }) => url.includes(viewer.account))],
        [["not_listed"], []],
      );
    });

    addTests("a stitched interstitial on a listed host", INTERSTITIAL_PLAYERS, {}, async (viewer) => {
      viewer.config.options.rewrittenPlaylists = { advertHosts: [new URL(adverts.url).host] };
      stitchInterstitial(viewer);
      await (await viewer.open(browser)).waitUntil("it shows the advert", isAdvertShown);
      assert.deepEqual(viewer.state.errors, []);
    });

    const formatEventStream = (uri, { attributes = "", content = "", name = "url" } = {}) =>
      `<EventStream ${attributes} schemeIdUri="urn:mpeg:dash:event:alternativeMPD:insert:2025">${content}<Event id="1"
      presentationTime="1" duration="4"><InsertPresentation ${name}="${uri}" maxDuration="4"/></Event></EventStream>`;
    const stitchMpd = (viewer, edit) =>
      (viewer.cdn.intercept = ({ path }) => path.endsWith(".mpd") && { alter: (data) => edit(`${data}`) });
    const addEvents = (events) => (text) => text.replace(/<Period[^>]*>/, `$&${events}`);
    const SHAKA_DASH = [["shaka", "dash"]];

    for (const [name, form, encode = (text) => text] of [
      ["markup in an attribute", { attributes: 'value="/>"' }],
      ["an end tag in a comment", { content: "<!-- </EventStream> -->" }],
      ["an end tag in CDATA", { content: "<![CDATA[</EventStream>]]>" }],
      ["a prefixed attribute name", { name: "_url" }],
      ["UTF-16", {}, (text) => Buffer.from(`\uFEFF${text}`, "utf16le")],
      ["the header of HLS", {}, (text) => `#EXTM3U\n${text}`],
    ]) {
      addTests(`a stitched event on an unlisted host, with ${name}`, SHAKA_DASH, createOptIn(), async (viewer) => {
        const events = formatEventStream(`${adverts.url}/direct.mp4?${viewer.account}`, form);
        stitchMpd(viewer, (text) => encode(addEvents(events)(text)));
        const isRequested = () => adverts.requests.some(({ url }) => url.endsWith(`?${viewer.account}`));
        await viewer.open(browser);
        await viewer.waitUntil(
          "it requests the advert, passes it or fails",
          ({ currentTime, fatalErrors }) => isRequested() || currentTime > 2 || fatalErrors.length > 0,
        );
        assert.equal(isRequested(), false);
      });
    }

    addTests("a stitched event on a listed host", SHAKA_DASH, {}, async (viewer) => {
      viewer.config.options.rewrittenPlaylists = { advertHosts: [new URL(adverts.url).host] };
      stitchMpd(viewer, addEvents(formatEventStream(`${adverts.url}/main.mpd?a=1&amp;b=2`)));
      await (await viewer.open(browser)).waitUntil("it shows the advert", isAdvertShown);
      assert.deepEqual(viewer.state.errors, []);
    });

    addTests("a stitched remote period with CDATA", DASH_PLAYERS.slice(0, 2), {}, async (viewer) => {
      viewer.config.options.rewrittenPlaylists = { advertHosts: [new URL(adverts.url).host] };
      const period = (await formatAdvertPeriod()).replace(/(?<=<BaseURL>)[^<]+/, "<![CDATA[$&]]>");
      const edit = prependPeriod(`<Period xlink:href="${viewer.cdn.url}/period.xml" xlink:actuate="onLoad"/>`);
      const intercept = stitchMpd(viewer, edit);
      viewer.cdn.intercept = (request) => (request.path === "/period.xml" ? { body: period } : intercept(request));
      await (await viewer.open(browser)).waitUntil("it shows the advert", isAdvertShown);
      assert.deepEqual(viewer.state.errors, []);
    });

    addTests("a stitched MPD in a data: URI", SHAKA_DASH, createOptIn(), async (viewer) => {
      const text = await readFile(join(await encodeTitle("short"), "main.mpd"), "utf8");
      const base = `<BaseURL>${new URL(".", viewer.config.url)}</BaseURL>`;
      viewer.config.options.titleUrl = viewer.config.url;
      viewer.config.url = `data:application/dash+xml,${encodeURIComponent(text.replace("<Period", `${base}$&`))}`;
      await playAndExpectRefusal(viewer);
    });

    addTests("a stitched segment in a data: URI", HLS_PLAYERS, createOptIn(), async (viewer) => {
      const name = "chunk-stream0-00001.m4s";
      const forged = addMarker(await readFile(join(await encodeTitle("short"), name))).toString("base64");
      stitch(viewer, (text) => rewriteUris(text, (uri) => (uri === name ? `data:video/mp4;base64,${forged}` : uri)));
      await expectRefusal(await viewer.open(browser), ["not_listed"]);
    });
  },
);
