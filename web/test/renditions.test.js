// Which renditions of a top playlist a page takes for premium.
import assert from "node:assert/strict";
import { test } from "node:test";
import { importSource } from "./source.js";

const { readHlsLadder } = await importSource("renditions.ts");
const { Ladder } = await importSource("ladder.ts");

const formatVariant = (uri, bandwidth, attributes = "") =>
  `#EXT-X-STREAM-INF:BANDWIDTH=${bandwidth}${attributes}\n${uri}\n`;
const formatAudio = (group, uri, attributes = "") =>
  `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="${group}",NAME="${uri}",URI="${uri}"${attributes}\n`;
const readLadder = (...lines) =>
  readHlsLadder(`#EXTM3U\n${lines.join("")}`, "https://cdn.invalid/main.m3u8?tier=premium", (uri) =>
    uri.startsWith("premium"),
  );
const listLocked = (ladder, bitrates) => bitrates.filter((bitrate) => ladder.isPremium("video", bitrate));

const AUDIO_VARIANTS = [
  formatVariant("low.m3u8", 300, ',AUDIO="low"'),
  formatVariant("high.m3u8", 900, ',AUDIO="high"'),
];

test("a premium variant above the free ones sets the limit", () => {
  const ladder = readLadder(formatVariant("free.m3u8", 300_000), formatVariant("premium.m3u8", 900_000));
  assert.equal(ladder.limits.video, 900_000);
});

test("a free variant above a premium one is not locked, and an unknown one is", () => {
  const ladder = readLadder(formatVariant("premium.m3u8", 300), formatVariant("free.m3u8", 900));
  assert.deepEqual(listLocked(ladder, [200, 300, 600, 900]), [300, 600]);
});

test("variables in a URI are expanded", () => {
  const definitions = '#EXT-X-DEFINE:NAME="directory",VALUE="premium"\n#EXT-X-DEFINE:QUERYPARAM="tier"\n';
  const variants = ["free", "{$directory}", "{$tier}"].map((name, index) =>
    formatVariant(`${name}/a.m3u8`, 900 - index),
  );
  assert.deepEqual(listLocked(readLadder(definitions, ...variants), [900, 899, 898]), [899, 898]);
});

test("a variant whose default audio is premium is locked", () => {
  const groups = [
    formatAudio("low", "free.m3u8"),
    formatAudio("high", "commentary.m3u8"),
    formatAudio("high", "premium.m3u8", ",DEFAULT=YES"),
  ];
  const ladder = readLadder(...groups, ...AUDIO_VARIANTS);
  assert.deepEqual(listLocked(ladder, [300, 900]), [900]);
  assert.deepEqual(
    [["high"], ["high", "low"], []].map((names) => ladder.hasOnlyPremiumAudio(names)),
    [true, false, false],
  );
});

test("an optional premium language locks no variant", () => {
  const groups = [
    formatAudio("low", "free.m3u8"),
    formatAudio("high", "free.m3u8"),
    formatAudio("high", "premium.m3u8"),
  ];
  assert.equal(readLadder(...groups, ...AUDIO_VARIANTS).hasPremium, false);
});

test("expected failure, K249: a premium default in every audio group is not avoided", () => {
  const groups = ["low", "high"].map((group) => formatAudio(group, "premium.m3u8") + formatAudio(group, "free.m3u8"));
  assert.equal(readLadder(...groups, ...AUDIO_VARIANTS).hasPremium, false);
});

test("expected failure, K248: a free variant with the bit rate and the codec of a premium one is locked", () => {
  const variants = ["free.m3u8", "premium.m3u8"].map((uri) => formatVariant(uri, 900, ',CODECS="avc1.64001f"'));
  assert.equal(readLadder(...variants).isPremium("video", 900, "avc1.64001f"), true);
});

test("expected failure, K249: premium audio with the bit rate and the codec of a free Representation is not locked", () => {
  const audio = [false, true].map((isPremium) => ({
    type: "audio",
    bitsPerSecond: 128,
    codecs: "mp4a.40.2",
    isPremium,
  }));
  assert.equal(new Ladder("dash", audio, { video: Infinity, audio: 128 }).isPremium("audio", 128, "mp4a.40.2"), false);
});

test("expected failure, K249: the only audio, which is premium, locks no variant", () => {
  const ladder = readLadder(formatAudio("low", "premium.m3u8"), AUDIO_VARIANTS[0]);
  assert.deepEqual([ladder.hasPremium, ladder.hasOnlyPremiumAudio(["low"])], [false, false]);
});
