// A title without key tables, as release 0.4.0 publishes it, takes its keys from the signed playlists.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { importSource } from "./source.js";

const { TitleLocations } = await importSource("locations.ts");
const { StitchedKeys } = await importSource("stitched-keys.ts");

const formatMedia = (...lines) => ["#EXTM3U", ...lines, "#EXT-X-ENDLIST", ""].join("\n");

test("a signed playlist gives its key to a segment whose path has an imported variable", async () => {
  const files = {
    "main.m3u8": '#EXTM3U\n#EXT-X-DEFINE:NAME="directory",VALUE="v"\n#EXT-X-STREAM-INF:BANDWIDTH=1\nmedia.m3u8\n',
    "media.m3u8": formatMedia(
      '#EXT-X-DEFINE:IMPORT="directory"',
      '#EXT-X-KEY:METHOD=AES-128,URI="signed",IV=0x07',
      "#EXTINF:2,\n{$directory}/0.ts",
    ),
    "v/0.ts": "0",
  };
  const describeFile = (path) => {
    const [size, hash] = [files[path].length, createHash("sha256").update(files[path]).digest()];
    return { path, offset: 0, size, fileSize: size, hash };
  };
  const manifest = {
    entry: "main.m3u8",
    findChunks: async (path) => [describeFile(path)],
    listSignedKeyPaths: async () => ["media.m3u8"],
    isPremiumTrack: () => false,
  };
  const titleUrl = new URL("https://cdn.invalid/t/");
  const cdn = { titleUrl, fetchManifestFile: async (path) => new TextEncoder().encode(files[path]) };
  const keys = new StitchedKeys(cdn, new TitleLocations(titleUrl, []), []);
  const segment = `#EXTINF:2,\n${titleUrl}v/0.ts`;
  const { data } = await keys.replaceKeys(manifest, {
    status: 200,
    url: "https://stitcher.invalid/media.m3u8",
    data: new TextEncoder().encode(formatMedia('#EXT-X-KEY:METHOD=AES-128,URI="viewer",IV=0x01', segment)).buffer,
  });
  assert.equal(new TextDecoder().decode(data), formatMedia('#EXT-X-KEY:METHOD=AES-128,IV=0x07,URI="viewer"', segment));
});
