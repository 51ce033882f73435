import assert from "node:assert/strict";
import { test } from "node:test";
import { M3U8Parser } from "hls.js";
import { importSource } from "./source.js";

const { confineKeysToAdverts, getKeyLevel, KEY_LEVELS } = await importSource("keys.ts");
const { isOnAdvertHost } = await importSource("interstitials.ts");

const PLAYLIST_URL = "https://cdn.invalid/title/index.m3u8";
const [KEY, NO_KEY] = ['#EXT-X-KEY:METHOD=AES-128,URI="k"', "#EXT-X-KEY:METHOD=NONE"];
const ADVERT = '#EXT-X-MAP:URI="https://ads.invalid/init.mp4"\n#EXTINF:2,\nhttps://ads.invalid/0.ts?a=1';

function confineLines(lines, advertHosts = ["ads.invalid"]) {
  const text = ["#EXTM3U", "#EXT-X-TARGETDURATION:2", ...lines].join("\n");
  return confineKeysToAdverts(text, (uri) => isOnAdvertHost(uri, PLAYLIST_URL, advertHosts));
}

/** Returns the hosts of the segments for which the parser of hls.js finds a key. */
function listEncryptedHosts(text) {
  const { fragments } = M3U8Parser.parseLevelPlaylist(text, PLAYLIST_URL, 0, "main", 0, null);
  return fragments.filter(({ levelkeys }) => levelkeys).map(({ url }) => new URL(url).host);
}

test("an encrypted advert keeps its tags", () => {
  for (const lines of [
    [KEY, ADVERT, "#EXT-X-DISCONTINUITY", NO_KEY, '#EXT-X-MAP:URI="init.mp4"', "#EXT-X-BYTERANGE:100@0", "0.ts"],
    ["0.ts", KEY, ADVERT, "#EXT-X-ENDLIST"],
    [KEY, "#EXT-OATCLS-SCTE35:/DAl", '#EXT-X-DATERANGE:ID="a"', "#EXT-X-BITRATE:1", "# é", ADVERT, NO_KEY, "0.ts"],
    ['#EXT-X-MAP:URI="init.mp4",BYTERANGE="100@0"', KEY, ADVERT, "#EXTINF:1.5,#2 é", "//ads.invalid/1.ts", NO_KEY],
  ])
    assert.equal(confineLines(lines), ["#EXTM3U", "#EXT-X-TARGETDURATION:2", ...lines, ""].join("\n"));
});

test("a key that some player applies to more than whole advert files is refused", () => {
  for (const lines of [
    [KEY, ADVERT, "0.ts", NO_KEY],
    [KEY, '#EXT-X-MAP:URI="https://ads.invalid/0.ts",URI="0.ts"', ADVERT, NO_KEY],
    [KEY, ADVERT, "https://ads.invalid@cdn.invalid/0.ts", NO_KEY],
    [KEY, ADVERT, '#EXT-X-KEY:URI="METHOD=NONE"', "0.ts"],
    [KEY, ADVERT, '#EXT-X-PRELOAD-HINT:TYPE=PART,URI="0.ts"'],
    [ADVERT, KEY, NO_KEY, '#EXT-X-MAP:URI="init.mp4"', "0.ts"],
    ['#EXT-X-PART:DURATION=1,URI="0.ts"', KEY, ADVERT, NO_KEY],
    [ADVERT, "#EXT-X-BYTERANGE:192@0", KEY, "https://ads.invalid/0.ts"],
    [KEY, '#EXT-X-MAP:URI="https://ads.invalid/0.ts",BYTERANGE="192@0"', ADVERT],
    [KEY, "#EXTINF:2.0.,/../0.ts"],
  ])
    assert.equal(confineLines(lines), undefined, lines.join("\n"));
  assert.equal(confineLines([KEY, ADVERT], []), undefined);
});

test("hls.js finds no hidden segment under the key of an advert", () => {
  for (const line of [
    "#EXTINF:2.0.,/../0.ts",
    "#EXTINF:2 0.ts",
    "#EXTINF:2,/../0.ts",
    "#EXT-X-CUE:a\u20280.ts",
    "#EXTINF:2,a\u20290.ts",
  ]) {
    const receivedText = ["#EXTM3U", KEY, ADVERT, line].join("\n");
    assert.deepEqual(listEncryptedHosts(receivedText), ["ads.invalid", "cdn.invalid"], line);
    assert.deepEqual(listEncryptedHosts(confineLines([KEY, ADVERT, line])), ["ads.invalid"], line);
  }
});

test("a key that is not known to be harmless has the highest level", () => {
  const drmKey = '#EXT-X-KEY:METHOD=SAMPLE-AES,URI="k",KEYFORMAT="com.apple.streamingkeydelivery"';
  const lines = [NO_KEY, drmKey, KEY, `${drmKey},KEYFORMAT="identity"`, `#EXTINF:2${NO_KEY}`];
  const { none, drm, segment } = KEY_LEVELS;
  assert.deepEqual(lines.map(getKeyLevel), [none, drm, segment, segment, segment]);
});

test("expected failure, K176: a stitcher chooses the key and the IV of a whole advert file", () => {
  const falseKey = `#EXT-X-KEY:METHOD=AES-128,URI="https://stitcher.invalid/k",IV=0x${"01".repeat(16)}`;
  assert.deepEqual(listEncryptedHosts(confineLines([falseKey, ADVERT])), ["ads.invalid"]);
});
