// How a segment is put together from peers and the origin, in the cases that a browser test cannot provoke reliably.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { importSource } from "./source.js";

const { SegmentAssembler } = await importSource("segment.ts");
const { BUFFER_FLOOR_SECONDS, PeerCache } = await importSource("cache.ts");

const CHUNK_SIZE = 10;
const FILE = Uint8Array.from({ length: 4 * CHUNK_SIZE }, (_, index) => index);
const getData = ({ offset }) => FILE.slice(offset, offset + CHUNK_SIZE);
const CHUNKS = [0, 1, 2, 3].map((index) => {
  const chunk = { path: "a", track: { index: 0, kind: "video" }, index, offset: index * CHUNK_SIZE, size: CHUNK_SIZE };
  return { ...chunk, fileSize: FILE.length, hash: createHash("sha256").update(getData(chunk)).digest() };
});

describe("the assembler", () => {
  const serveRange = (file, start, end) => [206, file.slice(start, end)];
  /** Each returns the status and the bytes for a request with a range. */
  const ORIGINS = {
    "obeys Range": serveRange,
    "ignores Range": (file) => [200, file.slice()],
    "sends short ranges": (file, start, end) => serveRange(file, start, Math.min(end, start + 7)),
    "refuses Range": () => [0, new Uint8Array()],
  };

  async function assemble({ origin = serveRange, file = FILE, heldMask = 0, range }) {
    const [ranges, settled] = [[], []];
    const cache = {
      add: ({ index }) => settled.push(index),
      release: (chunks) => settled.push(...chunks.map(({ index }) => index)),
    };
    const request = { url: "a", headers: range ? { Range: `bytes=${range[0]}-${range[1] - 1}` } : {} };
    const send = async ({ Range } = request.headers) => {
      ranges.push(Range);
      const [start, last] = Range?.match(/\d+/g).map(Number) ?? [];
      const [status, bytes] = Range ? origin(file, start, last + 1) : [200, file.slice()];
      return { status, url: "a", data: bytes.buffer };
    };
    const chunks = CHUNKS.filter(({ offset }) => !range || (offset < range[1] && offset + CHUNK_SIZE > range[0]));
    const isHeld = ({ index }) => (heldMask >> index) & 1;
    const parts = chunks.map((chunk) => (isHeld(chunk) ? getData(chunk) : undefined));
    try {
      return {
        ranges,
        bytes: new Uint8Array((await new SegmentAssembler(cache).assemble(request, chunks, parts, send)).data),
      };
    } finally {
      // A chunk that stayed reserved would never be bought.
      assert.deepEqual(new Set(settled), new Set(chunks.filter((chunk) => !isHeld(chunk)).map(({ index }) => index)));
    }
  }

  for (const [name, origin] of Object.entries(ORIGINS)) {
    test(`returns the requested bytes for every set of held chunks, from an origin that ${name}`, async () => {
      for (const range of name === "refuses Range"
        ? [undefined]
        : [undefined, [0, 40], [10, 30], [3, 4], [5, 37], [25, 99]]) {
        for (let heldMask = 0; heldMask < 16; heldMask++) {
          const { bytes } = await assemble({ origin, heldMask, range });
          assert.deepEqual(bytes, FILE.slice(...(range ?? [])), `range ${range}, mask ${heldMask}`);
        }
      }
    });
  }

  test("sends the request as written, or else one for each run of missing chunks", async () => {
    assert.deepEqual((await assemble({})).ranges, [undefined]);
    assert.deepEqual((await assemble({ heldMask: 0b0100 })).ranges, ["bytes=0-19", "bytes=30-39"]);
    assert.deepEqual((await assemble({ heldMask: 0b1111 })).ranges, []);
  });

  test("rejects any altered byte that it would return, and a file of another size", async () => {
    for (let offset = 0; offset < FILE.length; offset++) {
      await assert.rejects(assemble({ file: FILE.with(offset, 255) }), { code: "integrity" });
    }
    for (const file of [FILE.slice(0, -1), Uint8Array.of(...FILE, 0)])
      await assert.rejects(assemble({ file }), { code: "integrity" });
  });
});

describe("the wait for peers", () => {
  test("ends just below the buffer floor even if the module does not answer", { timeout: 8000 }, async () => {
    const cache = new PeerCache(() => undefined);
    const readChunks = (_, signal) => new Promise((resolve) => signal.addEventListener("abort", () => resolve([])));
    await cache.start({ readChunks, releaseChunks: async () => {} });
    let [slackSeconds, isPending] = [BUFFER_FLOOR_SECONDS - 1, true];
    const reading = cache
      .read([CHUNKS[0]], () => slackSeconds, new AbortController().signal)
      .then(() => (isPending = false));
    await sleep(700);
    assert.ok(isPending);
    slackSeconds = BUFFER_FLOOR_SECONDS - 2;
    await reading;
  });

  test("starts the module only above the buffer floor", async () => {
    let startCount = 0;
    const cache = new PeerCache(() => void startCount++);
    for (const [slackSeconds, expectedCount] of [
      [BUFFER_FLOOR_SECONDS, 0],
      [BUFFER_FLOOR_SECONDS + 1, 1],
    ]) {
      await cache.read([CHUNKS[0]], () => slackSeconds, new AbortController().signal);
      assert.equal(startCount, expectedCount);
    }
  });

  test("has the buffer floor of the peer", async () => {
    const source = await readFile(new URL("../../peer/config.go", import.meta.url), "utf8");
    assert.match(source, new RegExp(`DefaultUrgentWindow = ${BUFFER_FLOOR_SECONDS} \\* time.Second`));
  });
});
