// A page locks premium renditions by one bit rate, from which automatic quality selects no variant.
import assert from "node:assert/strict";
import { test } from "node:test";
import { importSource } from "./source.js";

const { findPremiumBitrate } = await importSource("renditions.ts");

const formatVariant = (uri, bandwidth, attributes = "") =>
  `#EXT-X-STREAM-INF:BANDWIDTH=${bandwidth}${attributes}\n${uri}\n`;
const findLimit = (...lines) => findPremiumBitrate(`#EXTM3U\n${lines.join("")}`, (uri) => uri.startsWith("premium"));

test("a premium variant above the free ones sets the limit", () => {
  assert.equal(findLimit(formatVariant("free.m3u8", 300_000), formatVariant("premium.m3u8", 900_000)), 900_000);
});

test("expected failure, K249: a variant whose audio is premium is not locked", () => {
  const audio = '#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="high",NAME="en",URI="premium.m3u8"\n';
  const variants = [formatVariant("low.m3u8", 300_000), formatVariant("high.m3u8", 900_000, ',AUDIO="high"')];
  assert.equal(findLimit(audio, ...variants), Infinity);
});
