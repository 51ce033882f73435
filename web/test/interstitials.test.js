import assert from "node:assert/strict";
import { test } from "node:test";
import { importSource } from "./source.js";

const { removeUnlistedInterstitials } = await importSource("interstitials.ts");

function isKept(attributes) {
  const text = `#EXTM3U\n#EXT-X-DATERANGE:ID="a",${attributes}\n`;
  return removeUnlistedInterstitials(text, "https://ads.invalid/index.m3u8", ["ads.invalid"]).text === text;
}

test("a date range on a listed host is kept", () => {
  for (const attributes of [
    'X-ASSET-URI="https://ads.invalid/a.m3u8?b={$c}&d",X-RESUME-OFFSET=0',
    'X-ASSET-LIST="//ads.invalid?a=1,2" ',
    'X-ASSET-URI="adverts/a.m3u8"',
    'X-ASSET-URI="../a.m3u8"',
    "SCTE35-OUT=0xFC",
    'X-ASSET-URI="a.png",X-BACKGROUND="rgb(0, 0, 0)"',
    `X-ASSET-URI="a.png",X-BACKGROUND="center / contain url('https://ads.invalid/b.png')"`,
  ])
    assert.ok(isKept(attributes), attributes);
});

test("a date range is removed if any player may read another host in it", () => {
  for (const attributes of [
    'X-ASSET-URI="https://other.invalid/a.mp4"',
    'X-ASSET-URI="https://ads.invalid"@other.invalid/a.mp4"',
    'X-A="X-URI=",X-ASSET-URI="https://other.invalid/a.mp4"',
    'X-A=X-URI="/a,X-ASSET-URI=https://other.invalid/a.mp4,"',
    'X-ASSET-URI="data://ads.invalid/,video"',
    'X-ASSET-URI="/{$host}/a.mp4"',
    `X-ASSET-URI="a.png",X-BACKGROUND="url('https://other.invalid/b.png')"`,
    'X-ASSET-URI="a.png",X-BACKGROUND="{$image}"',
  ])
    assert.ok(!isKept(attributes), attributes);
});

test("only a known tag keeps the attribute URI", () => {
  const kept = '#EXTM3U\n#EXT-X-MAP:URI="init.mp4"\n#EXT-X-CUE-OUT:DURATION=4\n';
  const text = `${kept}#EXT-X-NEXT:ID=1,URI="https://other.invalid/a.mp4"`;
  assert.equal(removeUnlistedInterstitials(text, "https://cdn.invalid/", []).text, kept);
});

test("a text with the header of HLS keeps no markup that a parser of DASH could read", () => {
  const text = '#EXTM3U\n<MPD><SupplementalProperty value="https://other.invalid/a.mp4"/></MPD>';
  assert.doesNotMatch(removeUnlistedInterstitials(text, "https://cdn.invalid/main.mpd", []).text, /</);
});
