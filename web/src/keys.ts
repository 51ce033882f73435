// The IV of a false key sets the first 16 bytes of each segment, from which the server of unsigned playlists can compose
// any video. So it may name a key for whole segments only if a signed playlist does. `watch` has the same rule.
import type { Cdn } from "./cdn.js";
import { ManifestUnavailableError } from "./errors.js";
import { decodeText, type Manifest, ROOT_PATH, verifyFile } from "./manifest.js";

const ATTRIBUTE_LIST_PATTERN = /^#EXT-X-KEY:(?:\s*[\w-]+=(?:"[^"]*"|[^",\s]*)(?:,|$))*$/;
const ATTRIBUTE_PATTERN = /[\w-]+=(?:"[^"]*"|[^",\s]*)/g;
/** With any other format, video.js applies a SAMPLE-AES key to whole segments. */
const DRM_FORMAT_PATTERN =
  /^KEYFORMAT="(com\.apple\.streamingkeydelivery|com\.microsoft\.playready|urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed)"$/;

/** The tags in which no player finds the URI of a segment. */
const ADVERT_TAG_PATTERN =
  /^(|#EXTINF:[\d.]+(,[ -"$-~]*)?|#EXT-X-(DISCONTINUITY|ENDLIST|BYTERANGE:[\d@]+|PROGRAM-DATE-TIME:[\w:.+-]+|(KEY:|CUE)[ -"$-~]*))$/;
/** Captures the host of a segment or of an init section. */
const MEDIA_HOST_PATTERN = /^(?:#EXT-X-MAP:URI=")?https?:\/\/([\w.:[\]-]+)\/[!$-~]*(?:"(?:,BYTERANGE="[\d@]+")?)?$/;

/** Returns a playlist without the key tags that apply only to files on `advertHosts`. */
export function removeAdvertKeys(text: string, advertHosts: string[]): string {
  const isOfAdvert = (line: string) =>
    ADVERT_TAG_PATTERN.test(line) || advertHosts.includes(MEDIA_HOST_PATTERN.exec(line)?.[1] ?? "");
  const keptLines: string[] = [];
  let isAdvertOnly = true;
  // A key applies to the lines that follow it, until encryption is switched off.
  for (const line of text.split(/\r?\n/).reverse()) {
    isAdvertOnly = line === "#EXT-X-KEY:METHOD=NONE" || (isAdvertOnly && isOfAdvert(line));
    if (!isAdvertOnly || !line.startsWith("#EXT-X-KEY:")) keptLines.push(line);
  }
  return keptLines.reverse().join("\n");
}

/** Whether a playlist or an MPD could make a player decrypt whole segments, as with AES-128. */
export function hasSegmentKey(text: string): boolean {
  const lines = text.split(/[\r\n]/).filter((line) => line.includes("EXT-X-KEY"));
  return text.includes("urn:mpeg:dash:sea") || lines.some((line) => isSegmentKey(line.trim()));
}

function isSegmentKey(line: string): boolean {
  const countOccurrences = (name: string) => line.split(name).length - 1;
  if (!ATTRIBUTE_LIST_PATTERN.test(line) || countOccurrences("METHOD=") !== 1 || countOccurrences("KEYFORMAT=") > 1)
    return true;
  const attributes: string[] = line.match(ATTRIBUTE_PATTERN) ?? [];
  const isDrm = [/^METHOD=SAMPLE-AES/, DRM_FORMAT_PATTERN].every((pattern) =>
    attributes.some((attribute) => pattern.test(attribute)),
  );
  return !attributes.includes("METHOD=NONE") && !isDrm;
}

/** Resolves to false if every signed playlist is served, and none has such a key. */
export async function mayHaveSegmentKey(manifest: Manifest, cdn: Cdn): Promise<boolean> {
  for (const path of await manifest.listPlaylistPaths()) {
    try {
      const data = await cdn.fetchManifestFile(path.split("/").map(encodeURIComponent).join("/"), false);
      const [first, ...rest] = await manifest.findChunks(path, { start: 0, end: Infinity });
      if (first) await verifyFile([first, ...rest], data);
      if (hasSegmentKey(decodeText(data))) return true;
    } catch (error) {
      if (error instanceof ManifestUnavailableError) {
        if (error.status !== 0) throw error;
        // A refusal without CORS headers also has status 0. In an outage, this request fails too.
        await cdn.fetchManifestFile(ROOT_PATH, true);
      }
      // A CDN that rewrites playlists does not serve the signed ones, and its encrypted titles must play.
      return true;
    }
  }
  return false;
}
