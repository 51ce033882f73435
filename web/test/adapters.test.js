// The adapters on versions of the players that the browser tests do not have.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as flushMicrotasks } from "node:timers/promises";
import { importSource } from "./source.js";

const { attachDash } = await importSource("adapters/dash.ts");
const { attachVideojs } = await importSource("adapters/videojs.ts");
const { Ladder } = await importSource("ladder.ts");

const createChunkpay = (load) => ({ isSupported: true, attachPlayer() {}, load });

test("attachVideojs refuses a version that does not mark its requests", () => {
  const attach = (version) =>
    attachVideojs(createChunkpay(), { on() {}, version: version && (() => ({ "video.js": version })) });
  for (const version of [undefined, "8.9.0", "8.11.7"]) assert.throws(() => attach(version), /expected 8\.11\.8/);
  for (const version of ["8.11.8", "8.11.10", "8.24.1"]) assert.doesNotThrow(() => attach(version));
});

test("dash.js without getExternalSubtitles loads subtitles through chunkpay", () => {
  const [urls, extensions] = [[], {}];
  const chunkpay = createChunkpay(({ url }) => new Promise(() => urls.push(url)));
  attachDash(chunkpay, { on() {}, destroy() {}, extend: (name, create) => (extensions[name] = create) });
  const customData = { request: { type: "MediaSegment", mediaType: "text" } };
  extensions.XHRLoader.call({ parent: {} }).load({ url: "en.vtt", method: "GET", customData }, {});
  assert.deepEqual(urls, ["en.vtt"]);
});

for (const isIndexAvailable of [true, false]) {
  test(`dash.js 5.2 ${isIndexAvailable ? "unlocks a premium file once it has" : "keeps a premium file locked without"} its index`, async () => {
    const [extensions, maxBitrate, requestedIds] = [{}, {}, []];
    let hooks;
    const chunkpay = { isSupported: true, attachPlayer: (player) => (hooks = player) };
    attachDash(chunkpay, {
      on() {},
      destroy() {},
      extend: (name, create) => (extensions[name] = create),
      getVersion: () => "5.2.1",
      getSettings: () => ({}),
      updateSettings: ({ streaming }) => Object.assign(maxBitrate, streaming.abr.maxBitrate),
    });
    const representations = [1000, 9001].map((bandwidth, id) => ({
      id,
      bandwidth,
      mediaInfo: { type: "video" },
      hasSegments: () => false,
    }));
    const parent = {
      getCurrentRepresentation: () => representations[0],
      async updateData(available) {
        requestedIds.push(available.map(({ id }) => id));
        await Promise.resolve();
        for (const one of available) if (one.id === 0 || isIndexAvailable) one.segments = [{}];
      },
    };
    hooks.limitBitrate(9001, undefined, new Ladder("dash", [], { video: 9001, audio: Infinity }));
    await extensions.RepresentationController?.call({ parent }).updateData(representations, true, 0);
    assert.deepEqual(requestedIds, [[0]]);

    chunkpay.entitlement = {};
    hooks.limitBitrate(undefined);
    assert.equal(maxBitrate.video, 9);
    await flushMicrotasks();
    assert.deepEqual([requestedIds[1], maxBitrate.video], [[0, 1], isIndexAvailable ? -1 : 9]);
  });
}

test("destroying dash.js closes chunkpay after its methods have been assigned again", () => {
  const calls = [];
  const player = { on() {}, extend() {}, destroy: () => calls.push("first") };
  attachDash({ ...createChunkpay(), close: () => calls.push("close") }, player);
  Object.assign(player, { destroy: () => calls.push("second") });
  player.destroy();
  assert.deepEqual(calls, ["close", "second"]);
});

test("dash.js keeps a limit that the page has set while premium was locked", () => {
  const maxBitrate = {};
  let hooks;
  attachDash(
    { isSupported: true, attachPlayer: (player) => (hooks = player) },
    {
      on() {},
      destroy() {},
      extend() {},
      getVersion: () => "5.3.0",
      getSettings: () => ({ streaming: { abr: { maxBitrate } } }),
      updateSettings: ({ streaming }) => Object.assign(maxBitrate, streaming.abr.maxBitrate),
    },
  );
  for (const [pageLimitKbps, expectedKbps] of [
    [undefined, -1],
    [5, 5],
  ]) {
    hooks.limitBitrate(9001, undefined, new Ladder("dash", [], { video: 9001, audio: Infinity }));
    assert.equal(maxBitrate.video, 9);
    if (pageLimitKbps) maxBitrate.video = pageLimitKbps;
    hooks.limitBitrate(undefined);
    assert.equal(maxBitrate.video, expectedKbps);
  }
});
