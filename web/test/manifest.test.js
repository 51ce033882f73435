// Checks src/manifest.ts against manifests that the Go implementation wrote.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { mkdir, readdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { build } from "esbuild";
import { findSkipReason } from "./browser.js";
import { CHUNK_BYTES, Cluster, WEB_DIRECTORY } from "./cluster.js";

/** Fills three pages, whose bounds differ in their number of digits. */
const SEGMENT_COUNT = 600;
const TITLE = "paged";

describe("the start-up verifier", { skip: findSkipReason("chrome") }, () => {
  const { signal } = new AbortController();
  const files = new Map([["vidéo/large.ts", randomBytes(3 * CHUNK_BYTES + 5)]]);
  let cluster, Manifest, publisherKey;

  before(async () => {
    const entryPoints = [join(WEB_DIRECTORY, "src/manifest.ts")];
    const { outputFiles } = await build({ entryPoints, format: "esm", target: "es2022", write: false });
    ({ Manifest } = await import(`data:text/javascript,${encodeURIComponent(outputFiles[0].text)}`));

    cluster = await Cluster.start();
    for (let index = 0; index < SEGMENT_COUNT; index++) files.set(`vidéo/part${index}.ts`, randomBytes(100 + index));
    const entries = [...files.keys()].map((path) => `#EXTINF:2,\n${encodeURI(path)}\n`);
    files.set("index.m3u8", Buffer.from(`#EXTM3U\n#EXT-X-TARGETDURATION:2\n${entries.join("")}#EXT-X-ENDLIST\n`));
    const directory = join(cluster.directory, TITLE);
    await mkdir(join(directory, "vidéo"), { recursive: true });
    for (const [path, data] of files) await writeFile(join(directory, path), data);
    publisherKey = Buffer.from(await cluster.publish(directory, TITLE), "base64");
  });
  after(() => cluster?.stop());

  /** Opens the files of `directory` as `title`. `alter` may change each response, and is given its path. */
  function openManifest({ directory = TITLE, title = directory, keys = [publisherKey], alter } = {}) {
    const readRange = async (path, offset, length) => {
      const data = (await readFile(cluster.resolveOriginPath(directory, path))).subarray(offset, offset + length);
      alter?.(path, data);
      return data;
    };
    return Manifest.open(readRange, title, keys, signal);
  }

  test("reads every file, and loads each page once", async () => {
    const pagePaths = [];
    const manifest = await openManifest({ alter: (path) => path.startsWith("chunkpay.pages") && pagePaths.push(path) });
    await manifest.read(`vidéo/part${SEGMENT_COUNT - 1}.ts`, 0, 0, signal);
    assert.equal(pagePaths.length, 1);
    for (const [path, data] of files) assert.ok(data.equals(await manifest.read(path, 0, 0, signal)), path);
    assert.equal(pagePaths.length, (await readdir(cluster.resolveOriginPath(TITLE, "chunkpay.pages"))).length);
  });

  test("reads byte ranges across chunks, and nothing that is not listed", async () => {
    const [manifest, path] = [await openManifest(), "vidéo/large.ts"];
    const { length: size } = files.get(path);
    for (const [start, end] of [
      [0, 1],
      [7, size - 7],
      [CHUNK_BYTES, 2 * CHUNK_BYTES],
      [size - 1, size],
    ]) {
      const expected = files.get(path).subarray(start, end);
      assert.ok(expected.equals(await manifest.read(path, start, end - start, signal)), `bytes ${start} to ${end}`);
    }
    await assert.rejects(manifest.read(path, size - 1, 2, signal), /not listed/);
    await assert.rejects(manifest.read("chunkpay.manifest", 0, 0, signal), /not listed/);
  });

  test("lists the premium playlists", async () => {
    assert.deepEqual((await openManifest({ directory: "sample" })).premiumPlaylists, ["720p/index.m3u8"]);
  });

  test("accepts only a root that a listed key signed for the title", async () => {
    const otherKey = Buffer.from(publisherKey).reverse();
    await openManifest({ keys: [otherKey, publisherKey] });
    await assert.rejects(openManifest({ keys: [otherKey] }), /no publisher key/);
    await assert.rejects(openManifest({ title: "sample" }), /signed for title paged/);
    const { length } = await readFile(cluster.resolveOriginPath(TITLE, "chunkpay.manifest"));
    for (let offset = 0; offset < length; offset++) {
      await assert.rejects(openManifest({ alter: (_, data) => (data[offset] ^= 1) }), /no publisher key/);
    }
  });

  for (const alteredPath of ["chunkpay.pages", "index.m3u8", "vidéo/large.ts"]) {
    test(`rejects an altered ${alteredPath}, and reads it once the origin is correct`, async () => {
      let isAltering = true;
      const manifest = await openManifest({
        alter: (path, data) => isAltering && path.startsWith(alteredPath) && (data[data.length - 1] ^= 1),
      });
      const path = files.has(alteredPath) ? alteredPath : "vidéo/part0.ts";
      await assert.rejects(manifest.read(path, 0, 0, signal), /does not match/);
      isAltering = false;
      assert.ok(files.get(path).equals(await manifest.read(path, 0, 0, signal)));
    });
  }
});
