// A player reloads when premium starts and when the CDN refuses it, and the viewer keeps every choice.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { FORMATS, Site } from "./site/site.js";
import { HEIGHTS, HIGH_ESTIMATE, publishTitle } from "./site/titles.js";

const [, STANDARD_HEIGHT, PREMIUM_HEIGHT] = HEIGHTS;
const POSITION_SECONDS = 41;
const SUBTITLES = "WEBVTT\n\n00:00.000 --> 01:40.000\nText\n";

/** Both add a French track with the files of the default audio, and subtitles. */
const EDITS = {
  "text.vtt": () => SUBTITLES,
  "text.m3u8": () => "#EXTM3U\n#EXT-X-TARGETDURATION:100\n#EXTINF:100,\ntext.vtt\n#EXT-X-ENDLIST\n",
  "master.m3u8": (text) =>
    text
      .replace(/#EXT-X-MEDIA:.*/, (tag) => {
        const french = tag.replace(/NAME="[^"]*"/, 'NAME="fr"').replace("DEFAULT=YES", "DEFAULT=NO");
        const subtitles = '#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="de",LANGUAGE="de",URI="text.m3u8"';
        return `${tag},LANGUAGE="en"\n${french.replace(".m3u8", ".m3u8?fr")},LANGUAGE="fr"\n${subtitles}`;
      })
      .replace(/#EXT-X-STREAM-INF:.*/g, '$&,SUBTITLES="text"'),
  "main.mpd": (text) =>
    text.replace(/<AdaptationSet id="1"[^]*<\/AdaptationSet>/, (set) => {
      const french = set
        .replace('id="1"', 'id="2" lang="fr"')
        .replace('Representation id="3"', 'Representation id="4"')
        .replaceAll("$RepresentationID$", "3");
      const subtitles = `<AdaptationSet id="3" contentType="text" mimeType="text/vtt" lang="de">
        <Representation id="5" bandwidth="100"><BaseURL>text.vtt</BaseURL></Representation></AdaptationSet>`;
      return set.replace('id="1"', '$& lang="en" selectionPriority="2"') + french + subtitles;
    }),
};

/** These run in the page. `select` chooses French audio and the subtitles, and `read` returns both languages. */
const TRACK_FUNCTIONS = {
  hls: {
    select: () => void Object.assign(window.player, { audioTrack: 1, subtitleTrack: 0 }),
    read() {
      const { audioTracks, audioTrack, subtitleTracks, subtitleTrack } = window.player;
      return [audioTracks[audioTrack]?.lang, subtitleTracks[subtitleTrack]?.lang];
    },
  },
  shaka: {
    select() {
      const { player } = window;
      player.selectAudioTrack(player.getAudioTracks().find(({ language }) => language === "fr"));
      player.selectTextTrack(player.getTextTracks()[0]);
    },
    read: () =>
      [window.player.getAudioTracks(), window.player.getTextTracks()].map(
        (tracks) => tracks.find(({ active }) => active)?.language,
      ),
  },
  dash: {
    select() {
      const { player } = window;
      player.setCurrentTrack(player.getTracksFor("audio").find(({ lang }) => lang === "fr"));
      player.setTextTrack(player.getTracksFor("text").findIndex(({ lang }) => lang === "de"));
    },
    read: () => [
      window.player.getCurrentTrackFor("audio")?.lang,
      window.player.isTextEnabled() && window.player.getCurrentTrackFor("text")?.lang,
    ],
  },
  videojs: {
    select() {
      const { player } = window;
      Array.from(player.audioTracks()).find(({ language }) => language === "fr").enabled = true;
      Array.from(player.textTracks()).find(({ language }) => language === "de").mode = "showing";
    },
    read: () => [
      Array.from(window.player.audioTracks()).find(({ enabled }) => enabled)?.language,
      Array.from(window.player.textTracks()).find(({ mode }) => mode === "showing")?.language,
    ],
  },
};
/** These run in the page, and tell whether the subtitles that it has added are still offered. */
const PAGE_TRACK_CHECKS = {
  shaka: () => window.player.getTextTracks().filter(({ language }) => language === "en").length === 1,
  dash: () => window.player.getTracksFor("text").filter(({ lang }) => lang === "en").length === 1,
};

describe("a reload", { skip: findSkipReason("chrome"), concurrency: 6 }, () => {
  let site, browser;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    await publishTitle(site.cluster, "tracks", { form: "ladder", edits: EDITS, flags: ["--premium", "media_2.m3u8"] });
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  const readMedia = () => {
    const { paused, currentTime } = document.querySelector("video");
    return { paused, currentTime };
  };

  for (const [player, format] of Object.entries(FORMATS).flatMap(([name, all]) => all.map((one) => [name, one]))) {
    test(`keeps the position, the pause, the rate and the tracks of player ${player} with ${format}`, async (t) => {
      const dashConfig = structuredClone(HIGH_ESTIMATE.dashConfig);
      // These would restore the tracks without chunkpay.
      dashConfig.streaming.lastMediaSettingsCachingInfo = dashConfig.streaming.lastBitrateCachingInfo = {
        enabled: false,
      };
      const config = { title: "tracks", player, format, bufferSeconds: 6, ...HIGH_ESTIMATE, dashConfig };
      const viewer = await site.createViewer(config);
      t.after(() => viewer.dispose());
      viewer.config.subtitlesUrl = `${viewer.cdn.url}/page.vtt`;
      let isRefusing = false;
      viewer.cdn.intercept = ({ path }) => {
        if (path === "/page.vtt") return { body: SUBTITLES };
        return isRefusing && /stream2|master|main/.test(path) && { status: 403 };
      };
      const { select, read } = TRACK_FUNCTIONS[player];
      const waitInPage = (description, check) =>
        viewer.waitUntil(description, () => viewer.page.evaluate(check).catch(() => false));
      const waitForTracks = async () => {
        const hasTracks = async () => `${await viewer.page.evaluate(read).catch(() => [])}` === "fr,de";
        await viewer.waitUntil("it has the viewer's tracks", hasTracks);
        if (PAGE_TRACK_CHECKS[player]) await waitInPage("it has the page's subtitles", PAGE_TRACK_CHECKS[player]);
      };
      await site.cluster.run("deposit", viewer.account, 1_000_000);
      await (await viewer.open(browser)).waitForPosition(0.1);
      if (PAGE_TRACK_CHECKS[player]) await waitInPage("it has the page's subtitles", PAGE_TRACK_CHECKS[player]);
      await viewer.page.evaluate(select);
      await waitForTracks();
      await viewer.page.evaluate((currentTime) => {
        const video = document.querySelector("video");
        video.pause();
        Object.assign(video, { playbackRate: 1.5, currentTime });
      }, POSITION_SECONDS);
      await viewer.waitUntil("it has buffered", ({ bufferedEnd }) => bufferedEnd > POSITION_SECONDS + 3);

      await viewer.page.evaluate(() => window.chunkpay.spend("quality", 500_000));
      await viewer.waitUntil(
        "it shows premium at its position",
        ({ videoHeight, bufferedEnd }) => videoHeight === PREMIUM_HEIGHT && bufferedEnd > POSITION_SECONDS + 3,
      );
      await waitForTracks();
      const { paused, currentTime } = await viewer.page.evaluate(readMedia);
      assert.deepEqual([paused, Math.round(currentTime), viewer.state.errors], [true, POSITION_SECONDS, []]);

      isRefusing = true;
      await viewer.page.evaluate(() => document.querySelector("video").play());
      await viewer.waitUntil("it is refused", () => viewer.errorCodes.includes("origin_forbidden"));
      await viewer.waitUntil(
        "it shows a free rendition",
        ({ videoHeight: height }) => height && height <= STANDARD_HEIGHT,
      );
      await waitForTracks();
      await waitInPage("it plays at its rate", () => {
        const { paused, playbackRate, readyState } = document.querySelector("video");
        return !paused && playbackRate === 1.5 && readyState > 2;
      });
      assert.ok((await viewer.page.evaluate(readMedia)).currentTime >= POSITION_SECONDS);
      assert.deepEqual(viewer.state.fatalErrors, []);
    });
  }
});
