import assert from "node:assert/strict";
import { test } from "node:test";
import { importSource } from "./source.js";

const { hasSegmentKey, removeAdvertKeys } = await importSource("keys.ts");

const [KEY, NO_KEY] = ['#EXT-X-KEY:METHOD=AES-128,URI="k"', "#EXT-X-KEY:METHOD=NONE"];
const ADVERT = '#EXT-X-MAP:URI="https://ads.invalid/init.mp4"\n#EXTINF:2,\nhttps://ads.invalid/0.ts?a=1';

test("a key counts unless it applies only to adverts in every player", () => {
  for (const [lines, expected] of [
    [[KEY, ADVERT, "#EXT-X-DISCONTINUITY", NO_KEY, "0.ts"], false],
    [["0.ts", KEY, ADVERT, "#EXT-X-ENDLIST", ""], false],
    [[KEY, ADVERT, "0.ts", NO_KEY], true],
    [[KEY, ADVERT, "#EXTINF:2 0.ts", NO_KEY], true],
    [[KEY, '#EXT-X-MAP:URI="https://ads.invalid/0.ts",URI="0.ts"', ADVERT, NO_KEY], true],
    [[KEY, "https://ads.invalid@cdn.invalid/0.ts", NO_KEY], true],
  ])
    assert.equal(hasSegmentKey(removeAdvertKeys(lines.join("\n"), ["ads.invalid"])), expected, lines.join("\n"));
});
