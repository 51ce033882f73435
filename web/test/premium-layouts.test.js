// Premium renditions that are not the top of the video ladder.
import assert from "node:assert/strict";
import { cp, mkdtemp, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { makeOnce, runProgram } from "./cluster.js";
import { FORMATS, Site } from "./site/site.js";
import { HEIGHTS, publishTitle } from "./site/titles.js";

const COMMAND = `-loglevel error -f lavfi -i color=size=96x54:rate=12:duration=100 -f lavfi -i anoisesrc=d=100
  -map 0 -map 1 -map 1 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 24 -sc_threshold 0 -c:a aac -b:a:0 160k -b:a:1 240k
  -f dash -seg_duration 2 -adaptation_sets`.split(/\s+/);

/** Streams 0 and 1 are H.264, and 2 and 3 are VP9 of the same sizes. */
const CODECS_COMMAND = `-loglevel error -f lavfi -i testsrc2=size=128x72:rate=12:duration=80 -map 0 -map 0 -map 0 -map 0
  -s:v:0 96x54 -s:v:2 96x54 -c:v:0 libx264 -c:v:1 libx264 -c:v:2 libvpx-vp9 -c:v:3 libvpx-vp9 -deadline realtime
  -b:v:0 300k -maxrate:v:0 300k -b:v:1 900k -maxrate:v:1 900k -bufsize 900k -x264-params nal-hrd=cbr -b:v:2 210k -b:v:3 630k
  -pix_fmt yuv420p -g 24 -keyint_min 24 -sc_threshold 0 -f dash -dash_segment_type mp4 -seg_duration 2 -hls_playlist 1
  -adaptation_sets`.split(/\s+/);
/** Streams 0 and 1 are video, 2 is the better audio, and 3 the other. */
const AUDIO_COMMAND = `-loglevel error -f lavfi -i color=size=96x54:rate=12:duration=80 -f lavfi -i anoisesrc=d=80
  -map 0 -map 0 -map 1 -map 1 -c:v libx264 -preset ultrafast -x264-params nal-hrd=cbr -b:v:0 300k -maxrate:v:0 300k
  -b:v:1 900k -maxrate:v:1 900k -bufsize 900k -pix_fmt yuv420p -g 24 -sc_threshold 0 -c:a aac -b:a:0 192k -b:a:1 64k
  -f dash -seg_duration 2 -hls_playlist 1 -adaptation_sets`.split(/\s+/);

const formatVariant = (index, bandwidth, attributes) =>
  `#EXT-X-STREAM-INF:BANDWIDTH=${bandwidth},${attributes}\nmedia_${index}.m3u8\n`;

function formatCodecPlaylist(bandwidths) {
  const formatAttributes = (index) =>
    `RESOLUTION=${index % 2 ? "128x72" : "96x54"},CODECS="${index < 2 ? "avc1.64000d" : "vp09.00.10.08"}"`;
  const variants = bandwidths.map((bandwidth, index) => formatVariant(index, bandwidth, formatAttributes(index)));
  return `#EXTM3U\n${variants.reverse().join("")}`;
}

/** Lists each video with both audio groups. */
function formatAudioPlaylist() {
  const formatGroup = (index, audioBandwidth) =>
    `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a${index}",NAME="en",DEFAULT=YES,URI="media_${index}.m3u8"\n` +
    [300_000, 900_000]
      .map((bandwidth, video) =>
        formatVariant(
          video,
          bandwidth + audioBandwidth,
          `RESOLUTION=96x54,CODECS="avc1.42c00d,mp4a.40.2",AUDIO="a${index}"`,
        ),
      )
      .join("");
  return `#EXTM3U\n${formatGroup(2, 192_000)}${formatGroup(3, 64_000)}`;
}

/** The default language of the only audio group is premium. */
function formatLanguagePlaylist() {
  const formatAudio = (index, language, isDefault) =>
    `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="${language}",LANGUAGE="${language}",DEFAULT=${isDefault},URI="media_${index}.m3u8"\n`;
  const attributes = 'RESOLUTION=96x54,CODECS="avc1.42c00d,mp4a.40.2",AUDIO="a"';
  const variants = [300_000, 900_000].map((bandwidth, index) => formatVariant(index, bandwidth, attributes));
  return `#EXTM3U\n${formatAudio(2, "en", "YES")}${formatAudio(3, "fr", "NO")}${variants.join("")}`;
}

/** Moves Representation 2 into a first AdaptationSet, which differs from the next only in its Representations. */
function movePremiumFirst(mpd) {
  const text = mpd.replace(/<AdaptationSet id="\d+"/g, "<AdaptationSet").replace(/avc1\.\w+/g, "avc1.42c00d");
  const [premium] = /<Representation id="2"[^]*?<\/Representation>/.exec(text);
  return text.replace(premium, "").replace(/<AdaptationSet[^>]*>/, (tag) => `${tag}${premium}</AdaptationSet>${tag}`);
}

/** Returns the configuration with which every player starts from an estimate of `bitsPerSecond`. */
function configureEstimate(bitsPerSecond) {
  const kbps = bitsPerSecond / 1000;
  return {
    hlsConfig: { abrEwmaDefaultEstimate: bitsPerSecond, testBandwidth: false, startLevel: -1 },
    shakaConfig: { abr: { defaultBandwidthEstimate: bitsPerSecond, useNetworkInformation: false, switchInterval: 1 } },
    dashConfig: { streaming: { abr: { initialBitrate: { video: kbps, audio: kbps } } } },
    vhsConfig: { bandwidth: bitsPerSecond, useNetworkInformationApi: false },
  };
}

/** Publishes as `title` the output of ffmpeg's `command` with the AdaptationSets `sets`, and `playlist` as master.m3u8. */
async function publishLayout(cluster, title, { command, sets, playlist, editMpd = (text) => text, premiumIndexes }) {
  const name = `layout-${command === AUDIO_COMMAND ? "audio" : "codecs"}-${sets.length}`;
  const adaptationSets = sets.map((streams, id) => `id=${id},streams=${streams}`).join(" ");
  const source = await makeOnce(name, (cwd) => runProgram("ffmpeg", [...command, adaptationSets, "main.mpd"], { cwd }));
  const directory = await mkdtemp(join(cluster.directory, "title-"));
  await cp(source, directory, { recursive: true });
  await writeFile(join(directory, "master.m3u8"), playlist);
  await writeFile(join(directory, "main.mpd"), editMpd(await readFile(join(source, "main.mpd"), "utf8")));
  await cluster.publish(directory, title, ...premiumIndexes.flatMap((index) => ["--premium", `media_${index}.m3u8`]));
}

describe("a premium layout", { skip: findSkipReason("chrome"), concurrency: 6 }, () => {
  let site, browser;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    const { cluster } = site;
    for (const index of [0, 1])
      await publishTitle(cluster, `premium-${index}`, { form: "ladder", flags: ["--premium", `media_${index}.m3u8`] });
    const codecs = { command: CODECS_COMMAND, sets: ["0,1", "2,3"], premiumIndexes: [2, 3] };
    await publishLayout(cluster, "lower-codec", {
      ...codecs,
      playlist: formatCodecPlaylist([300e3, 900e3, 210e3, 630e3]),
    });
    await publishLayout(cluster, "equal-codec", {
      ...codecs,
      playlist: formatCodecPlaylist([300e3, 900e3, 300e3, 900e3]),
      editMpd: (text) => text.replace('"210000"', '"300000"').replace('"630000"', '"900000"'),
    });
    const audio = { command: AUDIO_COMMAND, playlist: formatAudioPlaylist(), premiumIndexes: [2] };
    await publishLayout(cluster, "audio-in-one-set", { ...audio, sets: ["v", "a"] });
    await publishLayout(cluster, "audio-in-two-sets", { ...audio, sets: ["v", "2", "3"] });
    await publishLayout(cluster, "premium-language", {
      ...audio,
      sets: ["v", "2", "3"],
      playlist: formatLanguagePlaylist(),
      editMpd: (text) =>
        text
          .replace('<AdaptationSet id="1"', '$& lang="en" selectionPriority="2"')
          .replace('<AdaptationSet id="2"', '$& lang="fr"')
          .replace('"192000"', '"64000"'),
    });
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  test("dash.js selects premium audio only with an entitlement", async () => {
    const directory = await makeOnce("two-high-audio-rates", (cwd) =>
      runProgram("ffmpeg", [...COMMAND, "id=0,streams=v id=1,streams=a", "main.mpd"], { cwd }),
    );
    await site.cluster.publish(directory, "audio", "--premium", "main.mpd#2");
    const dashConfig = { streaming: { abr: { initialBitrate: { audio: 1000 } } } };
    const viewer = await site.createViewer({ title: "audio", player: "dash", bufferSeconds: 6, dashConfig });
    // dash.js measures no throughput from a response that arrives at once, and then never raises the quality.
    viewer.cdn.bitsPerSecond = 1_500_000;
    const listPremiumRequests = () => viewer.cdn.requests.filter(({ path }) => path.includes("chunk-stream2"));
    await (await viewer.open(browser)).waitForPosition(3);
    assert.deepEqual([listPremiumRequests(), viewer.state.errors], [[], []]);
    await site.cluster.run("deposit", viewer.account, 1_000_000);
    await viewer.page.evaluate(() => window.chunkpay.spend("quality", 500_000));
    await viewer.waitUntil("it requests the premium audio", () => listPremiumRequests().length > 0);
    assert.match(listPremiumRequests()[0].url, /entitlement=/);
  });

  test("video.js plays the free playlists if the lowest one is premium", async () => {
    await publishTitle(site.cluster, "lowest", { form: "ladder", flags: ["--premium", "media_0.m3u8"] });
    const vhsConfig = { bandwidth: 1000, useNetworkInformationApi: false };
    const viewer = await site.createViewer({ title: "lowest", player: "videojs", bufferSeconds: 6, vhsConfig });
    await (await viewer.open(browser)).waitForPosition(1);
    assert.ok(viewer.state.videoHeight > HEIGHTS[0]);
    assert.deepEqual(
      viewer.cdn.requests.filter(({ path }) => path.includes("chunk-stream0")),
      [],
    );
  });

  /** Opens a page whose CDN refuses the segments that match `premiumPattern` without an entitlement. */
  async function openViewer(t, config, premiumPattern) {
    const viewer = await site.createViewer({ bufferSeconds: 6, ...config });
    t.after(() => viewer.dispose());
    viewer.cdn.intercept = ({ url }) => premiumPattern.test(url) && !url.includes("entitlement=") && { status: 403 };
    return viewer.open(browser);
  }

  function assertNoRefusal({ cdn, state }) {
    const refusedUrls = cdn.requests.filter(({ status }) => status === 403).map(({ url }) => url);
    assert.deepEqual([refusedUrls, state.fatalErrors], [[], []]);
  }

  const waitForRequest = (viewer, pattern) =>
    viewer.waitUntil(`it requests ${pattern}`, () => viewer.cdn.requests.some(({ path }) => pattern.test(path)));

  for (const [player, format] of Object.entries(FORMATS).flatMap(([name, all]) =>
    all.map((format) => [name, format]),
  )) {
    // With the low estimates, the plain player starts with the premium rendition.
    for (const [title, estimate, premiumPattern, expectedPattern] of [
      ["premium-0", 600e3, /chunk-stream0/, /chunk-stream1/],
      ["premium-1", 2.6e6, /chunk-stream1/, /chunk-stream0/],
      ["premium-1", 20e6, /chunk-stream1/, /chunk-stream2/],
      ["lower-codec", 20e6, /chunk-stream[23]/, /chunk-stream1/],
      ["equal-codec", 20e6, /chunk-stream[23]/, /chunk-stream1/],
    ]) {
      test(`${player} with ${format} plays the best free rendition of ${title} for ${estimate} bit/s`, async (t) => {
        const viewer = await openViewer(t, { title, player, format, ...configureEstimate(estimate) }, premiumPattern);
        await waitForRequest(viewer, expectedPattern);
        await viewer.waitForPosition(2);
        assertNoRefusal(viewer);
      });
    }

    for (const title of ["audio-in-one-set", "premium-language", ...(format === "dash" ? ["audio-in-two-sets"] : [])]) {
      test(`${player} with ${format} plays the free audio of ${title}`, async (t) => {
        const viewer = await openViewer(t, { title, player, format, ...configureEstimate(20e6) }, /chunk-stream2/);
        await waitForRequest(viewer, /chunk-stream1/);
        await viewer.waitForPosition(2);
        assertNoRefusal(viewer);
      });
    }
  }

  for (const [name, player, format, edits] of [
    ["a first AdaptationSet without an ID", "dash", "dash", { "main.mpd": movePremiumFirst }],
    ["an MPD that starts with a line end", "dash", "dash", { "main.mpd": (text) => `\n${text}` }],
    [
      "a URI with a variable",
      "shaka",
      "hls",
      {
        "master.m3u8": (text) =>
          text
            .replace("#EXTM3U", '$&\n#EXT-X-DEFINE:NAME="index",VALUE="2"')
            .replace("media_2", () => "media_{$index}"),
      },
    ],
  ]) {
    test(`${player} avoids the premium rendition of ${name}`, async (t) => {
      const title = name.replaceAll(" ", "-").toLowerCase();
      await publishTitle(site.cluster, title, { form: "ladder", edits, flags: ["--premium", "media_2.m3u8"] });
      const viewer = await openViewer(t, { title, player, format, ...configureEstimate(20e6) }, /chunk-stream2/);
      await waitForRequest(viewer, /chunk-stream[12]/);
      await viewer.waitForPosition(2);
      assertNoRefusal(viewer);
    });
  }

  test("Shaka plays a free SDR rendition although it prefers the premium HDR one", async (t) => {
    const addRange = (text) =>
      text.replace(/.+(?=\nmedia_(\d))/g, (tag, index) => `${tag},VIDEO-RANGE=${index === "2" ? "PQ" : "SDR"}`);
    const flags = ["--premium", "media_2.m3u8"];
    await publishTitle(site.cluster, "hdr", { form: "ladder", edits: { "master.m3u8": addRange }, flags });
    // The default, AUTO, has this effect on a screen with the gamut P3.
    const shakaConfig = { preferredVideo: [{ hdrLevel: "PQ" }] };
    const viewer = await openViewer(t, { title: "hdr", player: "shaka", shakaConfig }, /chunk-stream2/);
    await waitForRequest(viewer, /chunk-stream[012]/);
    assert.match(viewer.cdn.requests.find(({ path }) => /chunk-stream[012]/.test(path)).path, /stream[01]/);
    await viewer.waitForPosition(1);
    assertNoRefusal(viewer);
  });

  test("dash.js keeps the lock after the page has reset maxBitrate", async (t) => {
    await publishTitle(site.cluster, "reset", { form: "ladder", flags: ["--premium", "media_2.m3u8"] });
    const viewer = await openViewer(t, { title: "reset", player: "dash", ...configureEstimate(20e6) }, /chunk-stream2/);
    await viewer.waitForPosition(0.1);
    await viewer.page.evaluate(() =>
      window.player.updateSettings({ streaming: { abr: { maxBitrate: { video: -1 } } } }),
    );
    const isRefused = () => viewer.cdn.requests.some(({ status }) => status === 403);
    await viewer.waitUntil("it plays on or is refused", ({ currentTime }) => currentTime > 10 || isRefused());
    assertNoRefusal(viewer);
  });

  test("Shaka keeps the best size after a purchase if only that has a premium codec", async (t) => {
    const playlist = formatCodecPlaylist([300e3, 900e3, 210e3, 630e3]).replace(/.*\nmedia_2.m3u8\n/, "");
    const editMpd = (text) => text.replace(/<Representation id="2"[^]*?<\/Representation>/, "");
    const layout = { command: CODECS_COMMAND, sets: ["0,1", "2,3"], playlist, editMpd, premiumIndexes: [3] };
    await publishLayout(site.cluster, "top-codec", layout);
    // Without smooth switching, Shaka keeps to one codec.
    const { shakaConfig } = configureEstimate(20e6);
    shakaConfig.mediaSource = { codecSwitchingStrategy: "reload" };
    const viewer = await openViewer(t, { title: "top-codec", player: "shaka", shakaConfig }, /chunk-stream3/);
    await viewer.waitForPosition(0.1);
    await site.cluster.run("deposit", viewer.account, 1_000_000);
    await viewer.page.evaluate(() => window.chunkpay.spend("quality", 500_000));
    const isOffered = () => window.player.getVariantTracks().some(({ videoCodec }) => videoCodec.startsWith("vp09"));
    await viewer.waitUntil("it has reloaded", () => viewer.page.evaluate(isOffered));
    await viewer.waitUntil("it shows the best size", ({ videoHeight }) => videoHeight === 72);
  });

  /** Like `openViewer`, and waits until the page requests a premium segment with an entitlement of 20 s. */
  async function openEntitledViewer(t, config, premiumPattern) {
    const viewer = await openViewer(t, config, premiumPattern);
    await viewer.waitUntil("it is connected", ({ statistics }) => statistics?.connected);
    await site.cluster.run("grant-quality", viewer.account, "20s", "--reference", viewer.account);
    viewer.expiresAtMs = (await viewer.page.evaluate(() => window.chunkpay.getQuote())).qualityExpiresAtMs;
    // A player may keep the codec with which it has started.
    await viewer.page.reload();
    await waitForRequest(viewer, premiumPattern);
    return viewer;
  }

  // video.js selects by the bit rate alone, so it never prefers this premium ladder.
  for (const [player, format] of [
    ["hls", "hls"],
    ["shaka", "hls"],
    ["shaka", "dash"],
    ["dash", "dash"],
  ]) {
    test(`${player} with ${format} moves from a premium codec to the free one before the entitlement ends`, async (t) => {
      const config = { title: "lower-codec", player, format, ...configureEstimate(20e6) };
      config.hlsConfig.videoPreference = { videoCodec: "vp09" };
      config.shakaConfig.preferredVideo = [{ codec: "vp09" }];
      const viewer = await openEntitledViewer(t, config, /chunk-stream[23]/);
      await viewer.waitUntil("premium has ended", () => Date.now() > viewer.expiresAtMs);
      viewer.cdn.requests.length = 0;
      await waitForRequest(viewer, /chunk-stream[01]/);
      await viewer.waitForPosition(viewer.state.currentTime + 2);
      assertNoRefusal(viewer);
    });
  }

  for (const dontChooseCodecs of [true, false]) {
    test(`Shaka plays the free codec although the page prefers the premium one, with dontChooseCodecs ${dontChooseCodecs}`, async (t) => {
      const shakaConfig = { preferredVideo: [{ codec: "vp09" }], streaming: { dontChooseCodecs } };
      const config = { title: "lower-codec", player: "shaka", format: "dash", shakaConfig };
      const viewer = await openViewer(t, config, /chunk-stream[23]/);
      await waitForRequest(viewer, /chunk-stream/);
      const { path } = viewer.cdn.requests.find(({ path }) => path.includes("chunk-stream"));
      assert.match(path, /stream[01]/);
    });
  }

  test("a free Representation above a premium one plays although the periods differ", async (t) => {
    const addPeriod = (text) =>
      text.replace(
        /<Period[^]*<\/Period>/,
        (period) =>
          period + period.replace(/<Period[^>]*>/, '<Period id="1" start="PT50S">').replace('"4000000"', '"4100000"'),
      );
    const flags = ["--premium", "media_0.m3u8"];
    await publishTitle(site.cluster, "periods", { form: "ladder", edits: { "main.mpd": addPeriod }, flags });
    const viewer = await openViewer(
      t,
      { title: "periods", player: "dash", ...configureEstimate(20e6) },
      /chunk-stream0/,
    );
    await waitForRequest(viewer, /chunk-stream2/);
    await viewer.waitForPosition(0.1);
    assertNoRefusal(viewer);
  });

  test("video.js leaves the premium audio of an MPD before the entitlement ends", async (t) => {
    const config = { title: "audio-in-one-set", player: "videojs", format: "dash" };
    const viewer = await openEntitledViewer(t, config, /chunk-stream2/);
    await viewer.waitUntil("premium has ended", () => Date.now() > viewer.expiresAtMs);
    viewer.cdn.requests.length = 0;
    await waitForRequest(viewer, /chunk-stream3/);
    await viewer.waitForPosition(viewer.state.currentTime + 2);
    assertNoRefusal(viewer);
  });

  test("video.js plays the audio of an unlocked group whose NAME differs", async (t) => {
    const playlist = formatAudioPlaylist().replace('NAME="en"', 'NAME="premium"');
    await publishLayout(site.cluster, "names", {
      command: AUDIO_COMMAND,
      sets: ["v", "a"],
      playlist,
      premiumIndexes: [2],
    });
    const viewer = await openViewer(
      t,
      { title: "names", player: "videojs", ...configureEstimate(20e6) },
      /chunk-stream2/,
    );
    await viewer.waitForPosition(0.1);
    await site.cluster.run("deposit", viewer.account, 1_000_000);
    await viewer.page.evaluate(() => window.chunkpay.spend("quality", 500_000));
    await waitForRequest(viewer, /chunk-stream2/);
    await viewer.waitForPosition(viewer.state.currentTime + 2);
    assertNoRefusal(viewer);
  });

  test("Shaka locks the next title after resetConfiguration", async (t) => {
    await publishTitle(site.cluster, "next", { form: "ladder", flags: ["--premium", "media_2.m3u8"] });
    const { shakaConfig } = configureEstimate(20e6);
    const viewer = await openViewer(t, { title: "premium-0", player: "shaka", shakaConfig }, /next.chunk-stream2/);
    await viewer.waitForPosition(0.1);
    await viewer.page.evaluate(async (config) => {
      await window.player.unload();
      window.player.resetConfiguration();
      window.player.configure(config);
    }, shakaConfig);
    viewer.run("loadNext", { title: "next", url: `${viewer.cdn.url}/next/master.m3u8` });
    await waitForRequest(viewer, /next.chunk-stream[012]/);
    assert.match(viewer.cdn.requests.find(({ path }) => /next.chunk-stream[012]/.test(path)).path, /stream[01]/);
  });
});
