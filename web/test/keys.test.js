import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { M3U8Parser } from "hls.js";
import { importSource } from "./source.js";

const { applySignedKeys, listEncrypted, listKeys, removeKeys } = await importSource("keys.ts");

const TITLE_URL = "https://cdn.invalid/t/";
const KEY = '#EXT-X-KEY:METHOD=AES-128,URI="viewer",IV=0x01';
const NO_KEY = "#EXT-X-KEY:METHOD=NONE";
const SIGNED = '#EXT-X-MEDIA-SEQUENCE:7\n#EXT-X-KEY:METHOD=AES-128,URI="k"\nT/0.ts\nT/1.ts\nT/2.ts';
const FIRST_SEGMENT = `#EXT-X-KEY:METHOD=AES-128,IV=0x${"7".padStart(32, "0")},URI="viewer"\nT/0.ts`;

/** Returns the playlist that a section of keys.txt stands for. */
function expandCase(section) {
  const text = section.trim().replace(/^(#EXT-X-BYTERANGE.*\n)?[TA]\//gm, "#EXTINF:2,\n$&");
  return `#EXTM3U\n${text}\n#EXT-X-ENDLIST\n`.replaceAll("T/", TITLE_URL).replaceAll("A/", "https://ads.invalid/");
}

/** Returns what a player gets for `stitchedText`, or undefined for a refusal. */
function rewritePlaylist(stitchedText, signedText = expandCase(SIGNED)) {
  const [stitched, signed] = [stitchedText, signedText].map((text) =>
    listKeys(text, TITLE_URL, (url) => url.origin + url.pathname),
  );
  try {
    return listEncrypted(stitched).length > 0 ? applySignedKeys(stitched, signed) : removeKeys(stitchedText);
  } catch (error) {
    assert.equal(error.code, "not_listed");
    return undefined;
  }
}

/** Returns the segments and init sections for which the parser of hls.js finds a key. */
function listEncryptedFragments(text) {
  const { fragments } = M3U8Parser.parseLevelPlaylist(text, TITLE_URL, 0, "main", 0, null);
  return [...new Set(fragments.flatMap((fragment) => [fragment.initSegment, fragment]))].filter(
    (fragment) => fragment?.levelkeys,
  );
}

const CASES_URL = new URL("../../internal/media/playlist/testdata/keys.txt", import.meta.url);
const cases = (await readFile(CASES_URL, "utf8")).split("\n== ").slice(1);
assert.equal(cases.length, 15);
for (const text of cases) {
  const [name, ...lines] = text.split("\n");
  test(`as in watch: ${name}`, () => {
    const [signed, stitched, expected] = lines.join("\n").split("--\n").map(expandCase);
    const setType = (text, type, end = "") => text?.replace("#EXT-X-ENDLIST", `#EXT-X-PLAYLIST-TYPE:${type}${end}`);
    const expectedText = expected.includes("refused") ? undefined : expected;
    assert.equal(rewritePlaylist(stitched, signed), expectedText);
    assert.equal(rewritePlaylist(setType(stitched, "VOD"), signed), setType(expectedText, "VOD", "\n#EXT-X-ENDLIST"));
    assert.equal(rewritePlaylist(setType(stitched, "EVENT"), signed), undefined);
  });
}

test("a line that hides a segment from the check is rewritten", () => {
  for (const [line, expectedLine] of [
    ["#EXTINF:2.0.,/../t/0.ts", ""],
    ["#EXTINF:2 0.ts", ""],
    ["#EXTINF:2,/../t/0.ts", ""],
    ["#EXTINF:2,a\u20290.ts", ""],
    ["#EXT-X-CUE:a\u20280.ts", "#EXT-X-CUE:a%E2%80%A80.ts"],
  ]) {
    const receivedText = `${expandCase(`${KEY}\nT/0.ts`)}${line}`;
    assert.equal(listEncryptedFragments(receivedText).length, 2, line);
    const text = rewritePlaylist(receivedText);
    assert.equal(text, `${expandCase(FIRST_SEGMENT)}${expectedLine && `${expectedLine}\n`}`, line);
    assert.equal(listEncryptedFragments(text).length, 1, line);
  }
  for (const [line, expectedLine] of [
    ["#EXTINF:2.0.,/../t/0.ts", "#EXTINF:2.0,"],
    ["#EXTINF:2 0.ts", "#EXTINF:2,"],
    ["#EXTINF:1e21,title", "#EXTINF:1,"],
  ]) {
    const text = rewritePlaylist(expandCase(`${KEY}\n${line}\n0.ts`));
    assert.equal(text, expandCase(FIRST_SEGMENT).replace("#EXTINF:2,", expectedLine), line);
  }
});

test("a playlist without an encrypted segment loses each line that could be a key", () => {
  for (const line of [
    `${KEY}\n${NO_KEY}`,
    `#EXTINF:2${KEY}`,
    `#EXT-X-CUE:a\u2028${KEY}`,
    '#EXT-X-KEY:METHOD=AES-128,METHOD=NONE,URI="k"',
  ])
    assert.equal(rewritePlaylist(expandCase(`${line}\nT/0.ts`)), expandCase("T/0.ts"), line);
});

test("a player gets the URL that was identified, without variables", () => {
  const define = '#EXT-X-DEFINE:NAME="a",VALUE="0"\n#EXT-X-DEFINE:NAME="b",VALUE="{$a}"';
  assert.equal(
    rewritePlaylist(expandCase(`${define}\n${KEY}\nT/x/../{$a}.ts?{$b}{$c}`)),
    expandCase(`${define}\n${FIRST_SEGMENT}?%7B$a}%7B$c}`),
  );
});

test("hls.js decrypts only a subsequence of the signed playlist, with the signed IVs and one key", () => {
  const pieces = [
    ...[KEY, KEY, ` ${KEY}`, NO_KEY, `${NO_KEY},KEYFORMAT="a"`, '#EXT-X-KEY:URI="METHOD=NONE"', `${KEY},URI="other"`],
    ...["T/0.ts", "T/1.ts", "T/2.ts", "T/2.ts?a", "A/0.ts", "0.ts", "#EXTINF:2 0.ts", "#EXTINF:2.0.,1.ts"],
    ...['#EXT-X-MAP:URI="1.ts"', '#EXT-X-MAP:URI="A/0.ts",URI="1.ts"', '#EXT-X-PART:DURATION=1,URI="1.ts"'],
    ...["#EXT-X-BYTERANGE:192@0", "#EXT-X-MEDIA-SEQUENCE:99", "#EXT-X-SKIP:SKIPPED-SEGMENTS=0", "#EXT-X-GAP"],
  ];
  const separators = ["\n", "\n", "\n", "\n", "\n", "\n", "\r", "\u2028", " ", ""];
  let seed = 1;
  const chooseItem = (items) => items[(seed = (seed * 48271) % 0x7fffffff) % items.length];
  let encryptedCount = 0;
  for (let round = 0; round < 20_000; round++) {
    const lines = Array.from({ length: 2 + (round % 6) }, () => chooseItem(pieces) + chooseItem(separators));
    const stitched = expandCase(`${round % 2 ? KEY : ""}\n${lines.join("")}`);
    const text = rewritePlaylist(stitched);
    let previousNumber = -1;
    const keyUris = new Set();
    for (const { url, byteRange, decryptdata } of text ? listEncryptedFragments(text) : []) {
      if (!decryptdata && text.includes(',URI=""')) continue; // hls.js ignores a key without a URI.
      const number = Number(/^https:\/\/cdn\.invalid\/t\/([012])\.ts(\?|#|$)/.exec(url)?.[1]);
      const actual = [number > previousNumber, byteRange.length, decryptdata.method, [...decryptdata.iv]];
      assert.deepEqual(actual, [true, 0, "AES-128", [...Array(15).fill(0), 7 + number]], JSON.stringify(stitched));
      assert.equal(keyUris.add(decryptdata.uri).size, 1, JSON.stringify(stitched));
      previousNumber = number;
      encryptedCount++;
    }
  }
  assert.ok(encryptedCount > 1000, `only ${encryptedCount} segments were encrypted`);
});
