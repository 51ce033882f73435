// The filters of top playlists against random ladders. SEED and LADDER_COUNT in the environment select other runs.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { build } from "esbuild";
import { findSkipReason, launchBrowser } from "./browser.js";
import { checkHls, checkMpd, createRandom, generateHls, generateMpd } from "./ladders.js";

const SEED = Number(process.env.SEED ?? 1);
const LADDER_COUNT = Number(process.env.LADDER_COUNT ?? 1000);
const BATCH_SIZE = 100;

/** The filter of an MPD needs a DOM, so both run in a page. */
const ENTRY = `
  import { removePremiumVariants } from "./hls.ts";
  import { removePremiumRepresentations } from "./mpd.ts";
  const isPremiumUri = (uri) => uri.startsWith("premium");
  window.filters = {
    hls: ({ text }) => removePremiumVariants(text, "https://cdn.invalid/main.m3u8?tier=premium", isPremiumUri),
    mpd: ({ text, premiumNames }) =>
      removePremiumRepresentations(text, ({ id }, periodNumber) => premiumNames.includes(periodNumber + ":" + id)),
  };`;
const FORMATS = { hls: [generateHls, checkHls], mpd: [generateMpd, checkMpd] };

/** Each has the format, and a replacement in the source of its filter. */
const PLANTED_BUGS = {
  "a variant is recognized by its bit rate": [
    "hls",
    "return !variant.isPremium &&",
    `return !variants.some((other) => other.isPremium && other.attributes.BANDWIDTH === variant.attributes.BANDWIDTH) &&`,
  ],
  "a variant keeps an audio group that is empty": ["hls", '["AUDIO", "VIDEO"]', '["VIDEO"]'],
  "a variant names subtitles that are removed": ["hls", "subtitles.every(isRemoved)", "false"],
  "an ID is premium in every period": ["mpd", "filterPeriod(period, index + 1,", "filterPeriod(period, 1,"],
  "an empty AdaptationSet remains": ["mpd", "  set.remove();", ""],
  "a period loses its only audio": ["mpd", '(type === "video" || type === "audio") &&', 'type === "video" &&'],
};

describe("the filter of premium renditions", { skip: findSkipReason("chrome") }, () => {
  let browser, page;

  before(async () => {
    browser = await launchBrowser("chrome");
    page = await browser.newPage();
  });
  after(() => browser?.close());

  async function loadFilters([format, original, replacement] = []) {
    const plantBug = async ({ path }) => {
      const source = await readFile(path, "utf8");
      assert.ok(source.includes(original), `${path} lacks the text ${original}`);
      return { contents: source.replace(original, () => replacement), loader: "ts" };
    };
    const filter = new RegExp(`premium/${format}\\.ts$`);
    const { outputFiles } = await build({
      stdin: { contents: ENTRY, resolveDir: join(import.meta.dirname, "../src/premium") },
      plugins: format ? [{ name: "planted-bug", setup: ({ onLoad }) => onLoad({ filter }, plantBug) }] : [],
      bundle: true,
      write: false,
    });
    await page.evaluate(outputFiles[0].text);
  }

  const filterLadders = (format, ladders) =>
    page.evaluate((format, ladders) => Promise.all(ladders.map(window.filters[format])), format, ladders);

  async function checkRandomLadders(format) {
    const [generateLadder, checkResult] = FORMATS[format];
    for (let firstSeed = SEED; firstSeed < SEED + LADDER_COUNT; firstSeed += BATCH_SIZE) {
      const length = Math.min(BATCH_SIZE, SEED + LADDER_COUNT - firstSeed);
      const ladders = Array.from({ length }, (_, index) => generateLadder(createRandom(firstSeed + index)));
      for (const [index, result] of (await filterLadders(format, ladders)).entries()) {
        try {
          checkResult(ladders[index], result.text);
        } catch (cause) {
          throw new Error(`seed ${firstSeed + index}: ${cause.message}\n${ladders[index].text}`, { cause });
        }
      }
    }
  }

  for (const format of Object.keys(FORMATS)) {
    test(`passes ${LADDER_COUNT} random ladders of ${format} from seed ${SEED}`, async () => {
      await loadFilters();
      await checkRandomLadders(format);
    });
  }

  for (const [name, bug] of Object.entries(PLANTED_BUGS)) {
    test(`fails with the planted bug that ${name}`, async () => {
      await loadFilters(bug);
      await assert.rejects(checkRandomLadders(bug[0]), ({ cause }) => cause?.code === "ERR_ASSERTION");
    });
  }

  test("agrees with the filter of watch and publish", async () => {
    await loadFilters();
    const path = join(import.meta.dirname, "../../internal/media/playlist/testdata/premium.txt");
    for (const section of (await readFile(path, "utf8")).split("\n== ").slice(1)) {
      const [, name, lines] = /(.*)\n([^]*)/.exec(section);
      const selectLines = (omitted) => `#EXTM3U\n${lines.replace(omitted, "").replace(/^[+-]/gm, "")}`;
      const [{ text }] = await filterLadders("hls", [{ text: selectLines(/^\+.*\n/gm) }]);
      assert.equal(text, selectLines(/^-.*\n/gm), name);
    }
  });

  test("describes what it has removed", async () => {
    await loadFilters();
    const formatVariant = (group, uri) =>
      `#EXT-X-STREAM-INF:BANDWIDTH=900,RESOLUTION=128x72,AUDIO="${group}"\n${uri}\n`;
    const formatAudio = (group, uri) => `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="${group}",LANGUAGE="en",URI="${uri}"\n`;
    const audio = formatAudio("low", "free") + formatAudio("high", "premium");
    const variants = formatVariant("low", "free") + formatVariant("low", "premium") + formatVariant("high", "free");
    const [{ removed, removedAudioGroups }] = await filterLadders("hls", [{ text: `#EXTM3U\n${audio}${variants}` }]);
    assert.deepEqual(removedAudioGroups, ["high"]);
    assert.deepEqual(removed, [
      { type: "audio", language: "en" },
      { type: "video", bitsPerSecond: 900, height: 72 },
    ]);
  });
});
