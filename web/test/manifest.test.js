// Checks src/manifest.ts against manifests that the Go implementation wrote.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { mkdir, readdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { findSkipReason } from "./browser.js";
import { CHUNK_BYTES, Cluster } from "./cluster.js";
import { importSource } from "./source.js";

const { Manifest, verifyChunk } = await importSource("manifest.ts");

/** Fills three pages, whose bounds differ in their number of digits. */
const SEGMENT_COUNT = 600;
const TITLE = "paged";

describe("the manifest reader", { skip: findSkipReason("chrome") }, () => {
  const files = new Map([["vidéo/large.ts", randomBytes(3 * CHUNK_BYTES + 5)]]);
  let cluster, publisherKey;

  before(async () => {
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
  async function openManifest({ directory = TITLE, title = directory, keys = [publisherKey], alter } = {}) {
    const fetchFile = async (path) => {
      const data = await readFile(cluster.resolveOriginPath(directory, path));
      alter?.(path, data);
      return data;
    };
    const manifest = await Manifest.open(fetchFile, title, keys, false);
    /** Returns the verified chunks that cover a range, concatenated. */
    manifest.read = async (path, start = 0, end = Infinity) => {
      const parts = (await manifest.findChunks(path, { start, end })).map(async (chunk) => {
        const data = (await fetchFile(path)).subarray(chunk.offset, chunk.offset + chunk.size);
        await verifyChunk(chunk, data);
        return data;
      });
      return Buffer.concat(await Promise.all(parts));
    };
    return manifest;
  }

  test("reads every file, and loads each page once", async () => {
    const pagePaths = [];
    const manifest = await openManifest({ alter: (path) => path.startsWith("chunkpay.pages") && pagePaths.push(path) });
    await manifest.read(`vidéo/part${SEGMENT_COUNT - 1}.ts`);
    assert.equal(pagePaths.length, 1);
    for (const [path, data] of files) assert.ok(data.equals(await manifest.read(path)), path);
    assert.equal(pagePaths.length, (await readdir(cluster.resolveOriginPath(TITLE, "chunkpay.pages"))).length);
  });

  test("finds the chunks of a byte range, and nothing that is not listed", async () => {
    const [manifest, path] = [await openManifest(), "vidéo/large.ts"];
    const { length: size } = files.get(path);
    // The file is cut into four equal chunks.
    for (const [start, end, expectedIndexes] of [
      [0, 1, [0]],
      [7, size - 7, [0, 1, 2, 3]],
      [CHUNK_BYTES, 2 * CHUNK_BYTES, [1, 2]],
      [size - 1, size + 1, [3]],
      [size, size + 1, []],
    ]) {
      const indexes = (await manifest.findChunks(path, { start, end })).map(({ index }) => index);
      assert.deepEqual(indexes, expectedIndexes, `bytes ${start} to ${end}`);
    }
    assert.equal((await manifest.read("chunkpay.manifest")).length, 0);
  });

  test("knows the premium playlists and files", async () => {
    const manifest = await openManifest({ directory: "sample" });
    for (const rendition of ["240p", "480p", "720p", "audio"]) {
      assert.equal(manifest.isPremiumTrack(`${rendition}/index.m3u8`), rendition === "720p");
      assert.equal(await manifest.isPremiumFile(`${rendition}/segment7.m4s`), rendition === "720p");
    }
  });

  for (const verifier of ["WebCrypto", "the fallback"])
    test(`accepts only a root that a listed key signed for the title, by ${verifier}`, async (t) => {
      if (verifier !== "WebCrypto")
        t.mock.method(crypto.subtle, "importKey", () => Promise.reject(new Error("no Ed25519")));
      const otherKey = Buffer.from(publisherKey).reverse();
      await openManifest({ keys: [otherKey, publisherKey] });
      await assert.rejects(openManifest({ keys: [otherKey] }), /no publisher key/);
      await assert.rejects(openManifest({ title: "sample" }), /signed for title paged/);
      const { length } = await readFile(cluster.resolveOriginPath(TITLE, "chunkpay.manifest"));
      for (let offset = 0; offset < length; offset++) {
        await assert.rejects(
          openManifest({ alter: (_, data) => (data[offset] ^= 1) }),
          /no publisher key|header|version/,
        );
      }
    });

  for (const alteredPath of ["chunkpay.pages", "index.m3u8", "vidéo/large.ts"]) {
    test(`rejects an altered ${alteredPath}, and reads it once the origin is correct`, async () => {
      let isAltering = true;
      const manifest = await openManifest({
        alter: (path, data) => isAltering && path.startsWith(alteredPath) && (data[data.length - 1] ^= 1),
      });
      const path = files.has(alteredPath) ? alteredPath : "vidéo/part0.ts";
      await assert.rejects(manifest.read(path), /does not match/);
      isAltering = false;
      assert.ok(files.get(path).equals(await manifest.read(path)));
    });
  }
});

for (const [directory, key, publicationNumber] of [
  ["title-v1", "fUnbMkk9itQ5Mw8y4EN5JhWftNT6UC0VruZwtq/UnGc=", 0],
  ["title-numbered", "sEBVvkkCRDeCJnkOQupDUpj4JWGszcgTxje+UnEeNao=", 1799559883250],
]) {
  test(`the released manifest ${directory} opens whole`, async () => {
    const fetchFile = (path) => readFile(join(import.meta.dirname, "../../manifest/testdata", directory, path));
    const manifest = await Manifest.open(fetchFile, "pinned", [Buffer.from(key, "base64")], false);
    assert.equal(manifest.publicationNumber, publicationNumber);
    for (const path of ["master.m3u8", "sd.m3u8", "sd-0.bin", "hd-1.bin"]) {
      const [chunk] = await manifest.findChunks(path, { start: 0, end: Infinity });
      await verifyChunk(chunk, await fetchFile(path));
      assert.equal(chunk.track.isPremium, path.startsWith("hd"));
    }
  });
}
