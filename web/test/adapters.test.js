// The adapters on versions of the players that the browser tests do not have.
import assert from "node:assert/strict";
import { test } from "node:test";
import { importSource } from "./source.js";

const { attachDash } = await importSource("adapters/dash.ts");
const { attachVideojs } = await importSource("adapters/videojs.ts");
const { guardPlayer } = await importSource("adapters/hls-guard.ts");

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

test("destroying dash.js closes chunkpay after its methods have been assigned again", () => {
  const calls = [];
  const player = { on() {}, extend() {}, destroy: () => calls.push("first") };
  attachDash({ ...createChunkpay(), close: () => calls.push("close") }, player);
  Object.assign(player, { destroy: () => calls.push("second") });
  player.destroy();
  assert.deepEqual(calls, ["close", "second"]);
});

test("an I-frame player of hls.js refuses the fragment of a loader that the page has passed to it", () => {
  class PageLoader {
    load(context, _config, callbacks) {
      callbacks.onSuccess({ data: new ArrayBuffer(1) }, {}, context);
    }
  }
  const hls = { config: {}, createIFramePlayer: (config) => ({ config }) };
  guardPlayer(hls, () => ({ isVerified: () => false, reportUnverified: (url) => new Error(url) }));
  const { config } = hls.createIFramePlayer({ fLoader: PageLoader });
  const outcomes = [];
  const callbacks = { onSuccess: () => outcomes.push("success"), onError: ({ text }) => outcomes.push(text) };
  new config.fLoader(config).load({ url: "frame.m4s" }, {}, callbacks);
  assert.deepEqual(outcomes, ["frame.m4s"]);
});
