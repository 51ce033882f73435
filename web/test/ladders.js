// Random top playlists, and the properties of their filtered forms. The checks use the generators' models, and no parser
// of the package.
import assert from "node:assert/strict";

/** The values are few, so that free and premium renditions often have equal ones. */
const BITRATES = [300_000, 900_000, 2_000_000];
const VIDEO_CODECS = ["avc1.64001f", "vp09.00.10.08"];
const LANGUAGES = ["en", "fr", "de"];

export function createRandom(seed) {
  let state = Math.imul(seed, 0x9e3779b1) >>> 0;
  const drawFraction = () => (state = (Math.imul(state, 1664525) + 1013904223) >>> 0) / 2 ** 32;
  const drawInteger = (minimum, maximum) => minimum + Math.floor(drawFraction() * (maximum - minimum + 1));
  return {
    drawBoolean: (probability) => drawFraction() < probability,
    drawElement: (values) => values[drawInteger(0, values.length - 1)],
    drawList: (minimum, maximum, createElement) =>
      Array.from({ length: drawInteger(minimum, maximum) }, (_, index) => createElement(index)),
  };
}

export function generateHls({ drawBoolean, drawElement, drawList }) {
  let uriCount = 0;
  const drawPlaylist = () => {
    const isPremium = drawBoolean(0.3);
    const directory = isPremium ? drawElement(["premium", "{$tier}"]) : "free";
    return { isPremium, uri: `${directory}/${uriCount++}.m3u8` };
  };
  const drawGroups = (type) =>
    drawList(0, 3, (groupIndex) => {
      const id = `group${groupIndex}`;
      const members = drawList(1, 3, (index) => ({ ...drawPlaylist(), language: LANGUAGES[index] }));
      const declaredDefault = drawBoolean(0.7) ? drawElement(members) : undefined;
      for (const member of members) {
        const names = `NAME="${member.language}, main",LANGUAGE="${member.language}"`;
        const isDefault = member === declaredDefault ? "YES" : "NO";
        member.text = `#EXT-X-MEDIA:TYPE=${type},GROUP-ID="${id}",${names},DEFAULT=${isDefault},URI="${member.uri}"`;
      }
      return { id, members, defaultMember: declaredDefault ?? members[0] };
    });
  const [audioGroups, subtitleGroups] = ["AUDIO", "SUBTITLES"].map(drawGroups);
  const variants = drawList(1, 6, () => {
    const variant = { ...drawPlaylist(), hasVideo: drawBoolean(0.85) };
    [variant.audio, variant.subtitles] = [drawElement(audioGroups), drawElement(subtitleGroups)];
    const codecs = [variant.hasVideo && drawElement(VIDEO_CODECS), "mp4a.40.2"].filter(Boolean);
    const attributes = [`BANDWIDTH=${drawElement(BITRATES)}`, `CODECS="${codecs}"`];
    if (variant.audio) attributes.push(`AUDIO="${variant.audio.id}"`);
    variant.tagWithoutSubtitles = `#EXT-X-STREAM-INF:${attributes}`;
    if (variant.subtitles) attributes[drawElement(["push", "unshift"])](`SUBTITLES="${variant.subtitles.id}"`);
    variant.tag = `#EXT-X-STREAM-INF:${attributes}`;
    return variant;
  });
  const trickPlay = drawList(0, 2, drawPlaylist);
  const lines = [
    "#EXTM3U",
    '#EXT-X-DEFINE:QUERYPARAM="tier"',
    ...[...audioGroups, ...subtitleGroups].flatMap(({ members }) => members.map(({ text }) => text)),
    ...variants.flatMap(({ tag, uri }) => [tag, uri]),
    ...trickPlay.map(({ uri }) => `#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1000,URI="${uri}"`),
    "#EXT-X-INDEPENDENT-SEGMENTS",
  ];
  const lineEnd = drawElement(["\n", "\r\n"]);
  return { text: lines.join(lineEnd) + drawElement(["", lineEnd]), lines, variants, trickPlay };
}

export function checkHls({ text, lines, variants, trickPlay }, result) {
  const resultLines = result.trim().split(/\r?\n/);
  const isListed = ({ uri }) => resultLines.some((line) => line === uri || line.endsWith(`URI="${uri}"`));
  const isFree = ({ isPremium }) => !isPremium;
  const keepsPicture = (some) =>
    some.length > 0 && some.some(({ hasVideo }) => hasVideo) === variants.some(({ hasVideo }) => hasVideo);
  const playable = variants.filter((variant) => isFree(variant) && (variant.audio?.members.some(isFree) ?? true));
  if (!keepsPicture(playable)) return assert.equal(result, text, "a playlist that cannot play alone has changed");

  assert.doesNotMatch(result, /premium\/|\{\$tier\}/, "a premium URI remains");
  const withDefaultAudio = playable.filter(({ audio }) => !audio?.defaultMember.isPremium);
  const expected = keepsPicture(withDefaultAudio) ? withDefaultAudio : playable;
  assert.deepEqual(variants.filter(isListed), expected, "the variants differ");
  for (const { uri, tag, tagWithoutSubtitles, audio, subtitles } of expected) {
    const expectedTag = subtitles?.members.some(isFree) ? tag : tagWithoutSubtitles;
    assert.equal(resultLines[resultLines.indexOf(uri) - 1], expectedTag, `the tag of ${uri} differs`);
    for (const { members = [] } of [audio ?? {}, subtitles ?? {}])
      assert.deepEqual(members.filter(isListed), members.filter(isFree), `a group of ${uri} differs`);
  }
  assert.deepEqual(trickPlay.filter(isListed), trickPlay.filter(isFree), "the trick play playlists differ");
  const countTags = (all) => all.filter((line) => line.startsWith("#EXT-X-STREAM-INF")).length;
  assert.equal(countTags(resultLines), expected.length, "a variant has no URI");
  const listOtherLines = (all) => all.filter((line) => !/BANDWIDTH|\.m3u8/.test(line));
  assert.deepEqual(listOtherLines(resultLines), listOtherLines(lines), "another line has changed");
}

export function generateMpd({ drawBoolean, drawElement, drawList }) {
  const periods = drawList(1, 3, (periodIndex) => {
    // Each period uses the same IDs for other content.
    let idCount = 0;
    return drawList(1, 4, (setIndex) => {
      const type = drawElement(["video", "video", "audio", "audio", "text"]);
      const representations = drawList(1, 3, () => {
        const id = idCount++;
        return { id, type, name: `${periodIndex + 1}:${id}`, isPremium: drawBoolean(0.3) };
      });
      return { id: setIndex, name: `${periodIndex + 1}:${setIndex}`, type, representations };
    });
  });
  const formatSet = ({ id, name, type, representations }) => {
    const declaration = drawElement(["contentType", "mimeType of the set", "mimeType of each"]);
    const mimeType = ` mimeType="${type === "text" ? "application" : type}/mp4"`;
    const setType = { contentType: ` contentType="${type}"`, "mimeType of the set": mimeType }[declaration] ?? "";
    const elements = representations.map((representation) => {
      const attributes = `bandwidth="${drawElement(BITRATES)}" codecs="${drawElement(VIDEO_CODECS)}"`;
      return `<Representation id="${representation.id}" ${attributes}${setType ? "" : mimeType}>
        <BaseURL>file-${representation.name}?a=1&amp;b=2</BaseURL></Representation>`;
    });
    return `<AdaptationSet id="${id}"${setType} lang="${drawElement(LANGUAGES)}"><Label>set-${name}</Label>
      <ContentProtection cenc:default_KID="0"><cenc:pssh>AAAA</cenc:pssh></ContentProtection>${elements.join("")}
      </AdaptationSet><Preselection preselectionComponents="${id}" tag="preselection-${name}"/>`;
  };
  const declaration = drawElement(["", '<?xml version="1.0"?>\n', '\n<?xml version="1.0"?>']);
  const namespaces = `xmlns="urn:mpeg:dash:schema:mpd:2011"${drawElement(["", ' xmlns:cenc="urn:mpeg:cenc:2013"'])}`;
  const body = periods.map((sets) => `<Period duration="PT2S">${sets.map(formatSet).join("\n")}</Period>`);
  const all = periods.flat().flatMap(({ representations }) => representations);
  return {
    text: `${declaration}<MPD ${namespaces}>${body.join("")}</MPD>`,
    premiumNames: all.filter(({ isPremium }) => isPremium).map(({ name }) => name),
    periods,
  };
}

export function checkMpd({ text, periods }, result) {
  const expectedSets = periods.flatMap((sets) => {
    const all = sets.flatMap(({ representations }) => representations);
    const isKept = ({ type, isPremium }) =>
      !isPremium || (type !== "text" && all.every((other) => other.type !== type || other.isPremium));
    return sets.map(({ name, representations }) => ({ name, kept: representations.filter(isKept) }));
  });
  const expected = expectedSets.flatMap(({ name, kept }) =>
    kept.length > 0
      ? [`set-${name}`, ...kept.map((one) => `file-${one.name}?a=1&amp;b=2`), `preselection-${name}`]
      : [],
  );
  const listNames = (mpd) => mpd.match(/(set|file|preselection)-\d+:[^<"]+/g) ?? [];
  assert.deepEqual(listNames(result), expected, "the sets or Representations differ");
  if (expected.length === listNames(text).length) assert.equal(result, text, "an MPD that loses nothing has changed");
  const countMatches = (pattern) => result.match(pattern)?.length ?? 0;
  assert.equal(countMatches(/<Period /g), periods.length, "a period is missing");
  assert.equal(countMatches(/<cenc:pssh[^>]*>AAAA/g), countMatches(/<AdaptationSet /g), "a descriptor has changed");
}
