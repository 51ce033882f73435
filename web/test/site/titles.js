// Titles whose HLS playlists and MPD describe the same CMAF files. The picture is tiny and padded to its bit rate, so
// that many pages can play at once.
import { cp, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { makeOnce, runProgram, WEB_DIRECTORY } from "../cluster.js";

export const TITLE_SECONDS = 100;
/** The heights of the renditions of the form "ladder". Each other form has only the second. */
export const HEIGHTS = [36, 54, 72];

const FORMS = {
  simple: { kilobitRates: { 54: 1500 } },
  ladder: { kilobitRates: { 36: 400, 54: 1500, 72: 4000 } },
  "small-ladder": { kilobitRates: { 36: 30, 54: 60 } },
  "single-file": { kilobitRates: { 54: 1500 }, flags: ["-single_file", "1"] },
  "8-mbit": { kilobitRates: { 54: 8000 } },
  short: { kilobitRates: { 54: 400 }, seconds: 12 },
  "short-single-file": { kilobitRates: { 54: 400 }, seconds: 12, flags: ["-single_file", "1"] },
  numbered: { kilobitRates: { 54: 400 }, seconds: 6, flags: ["-use_timeline", "0"] },
  advert: { kilobitRates: { 90: 200 }, seconds: 4 },
};

/** The ID and the key of the form "encrypted", in hexadecimal. */
export const CLEAR_KEY = { id: "11".repeat(16), key: "22".repeat(16) };
/** The forms that Shaka Packager makes: one file for each stream, with an index, which the MPD names in SegmentBase. */
const PACKAGER_FLAGS = {
  indexed: [],
  encrypted: [
    "--enable_raw_key_encryption",
    "--keys",
    `key_id=${CLEAR_KEY.id}:key=${CLEAR_KEY.key}`,
    "--clear_lead",
    "0",
  ],
};

async function runPackager(cwd, flags) {
  await runProgram(
    "ffmpeg",
    ["-loglevel", "error", "-i", join(await encodeTitle("simple"), "master.m3u8"), "-c", "copy", "input.mp4"],
    { cwd },
  );
  const streams = ["video", "audio"].map((stream) => `in=input.mp4,stream=${stream},output=${stream}.mp4`);
  const packager = join(WEB_DIRECTORY, "node_modules/shaka-packager/index.js");
  await runProgram(
    process.execPath,
    [packager, ...streams, "--segment_duration", "2", "--mpd_output", "main.mpd", ...flags],
    { cwd },
  );
  await rm(join(cwd, "input.mp4"));
}

/** Returns the directory of a title. Segment N of stream S, both from 0 and 1 on, is chunk-streamS-0000N.m4s. */
export function encodeTitle(form) {
  if (form in PACKAGER_FLAGS)
    return makeOnce(`packaged-${form}`, (directory) => runPackager(directory, PACKAGER_FLAGS[form]));
  const { kilobitRates, flags = [], seconds = TITLE_SECONDS } = FORMS[form];
  const renditions = Object.entries(kilobitRates).flatMap(([height, rate], index) =>
    `-map 0:v -s:v:${index} ${(height * 16) / 9}x${height} -b:v:${index} ${rate}k -maxrate:v:${index} ${rate}k -bufsize:v:${index} ${rate}k`.split(
      " ",
    ),
  );
  const command = [
    `-loglevel error -f lavfi -i testsrc2=size=160x90:rate=12:duration=${seconds} -f lavfi -i sine=duration=${seconds}:sample_rate=48000`.split(
      " ",
    ),
    renditions,
    "-c:v libx264 -preset ultrafast -x264-params nal-hrd=cbr -pix_fmt yuv420p -g 24 -sc_threshold 0 -map 1:a -c:a aac -b:a 32k".split(
      " ",
    ),
    [
      "-f",
      "dash",
      "-seg_duration",
      "2",
      "-hls_playlist",
      "1",
      "-adaptation_sets",
      "id=0,streams=v id=1,streams=a",
      ...flags,
      "main.mpd",
    ],
  ];
  return makeOnce(`cmaf-${form}`, (cwd) => runProgram("ffmpeg", command.flat(), { cwd }));
}

export async function encodeAllTitles() {
  await Promise.all(Object.keys(FORMS).map(encodeTitle));
  await Promise.all(Object.keys(PACKAGER_FLAGS).map(encodeTitle));
}

/** Publishes a title as `name`. `edits` maps the names of files to functions that change their text. */
export async function publishTitle(cluster, name, { form = "simple", edits = {}, flags = [] } = {}) {
  const directory = await mkdtemp(join(cluster.directory, "title-"));
  await cp(await encodeTitle(form), directory, { recursive: true });
  for (const [file, edit] of Object.entries(edits)) {
    await writeFile(join(directory, file), edit(await readFile(join(directory, file), "utf8").catch(() => "")));
  }
  await cluster.publish(directory, name, ...flags);
}

/** The configuration with which every player starts at the highest rendition that it may play. */
export const HIGH_ESTIMATE = {
  hlsConfig: { abrEwmaDefaultEstimate: 20e6, testBandwidth: false, startLevel: -1 },
  shakaConfig: { abr: { defaultBandwidthEstimate: 20e6, useNetworkInformation: false, switchInterval: 1 } },
  dashConfig: { streaming: { abr: { initialBitrate: { video: 20_000 } } } },
  vhsConfig: { bandwidth: 20e6, useNetworkInformationApi: false },
};

/** The text by which a page recognizes a forged segment. */
export const MARKER = "forged by the CDN";

/** Forges a video segment. Its end is padding, so it stays playable. */
export const addMarker = (data) => data.fill(MARKER, data.length - 100, data.length - 10);

/** Returns the number of the media segment at `path` from 1 on, or 0. */
export function parseSegmentNumber(path) {
  return Number(/chunk-stream\d+-(\d+)/.exec(path)?.[1] ?? 0);
}
