// A player joins the ranges that it gets, so the server of unsigned playlists could compose any video if it chose them
// freely. internal/watch/ranges.go has the same rule.
import { describeUri } from "./errors.js";
import type { Chunk, Manifest } from "./manifest.js";
import { formatRange, type HttpRequest, type HttpResponse, isSuccess, parseRange } from "./player.js";
import { ChunkpayError } from "./types.js";

/** Less than any MP4 fragment, init section or TS packet. */
const MIN_PREFIX_BYTES = 64;
/** These match 8 bytes in hexadecimal: MP4's box `sidx`, or WebM's element `Cues`. */
const INDEX_PATTERN = /^(.{8}73696478|1c53bb6b.{8})$/;
/** MP4's boxes ftyp, moov, styp, moof, emsg and prft, WebM's Cluster, the ID3 tag of packed audio, and WEBVTT. */
const SEGMENT_PATTERN = /^(.{8}(66747970|6d6f6f[76]6|73747970|656d7367|70726674)|1f43b675|4944330[34]00|574542565454)/;
/** The packet of a PAT or an SDT, with which a TS segment starts. */
const TS_SEGMENT_PATTERN = /^47[46]0(00|11)/;
const TS_PACKET_BYTES = 188;

/** Returns `response` if `request` asks for whole chunks, or for the start or the index of the file, and else rejects. */
export async function checkRewrittenRange(
  manifest: Manifest,
  { path, fileSize }: Chunk,
  request: HttpRequest,
  response: HttpResponse,
): Promise<HttpResponse> {
  const range = parseRange(request);
  if (!range || !isSuccess(response)) return response;
  const [start, end] = [range.start, Math.min(range.end, fileSize)];
  // Players read the start of a file to find its format, its init section or its index.
  if (start === 0 && end >= Math.min(fileSize, MIN_PREFIX_BYTES)) return response;
  if (INDEX_PATTERN.test(formatHeader(response, 0))) return response;
  if ((await manifest.isChunkBoundary(path, start)) && (await manifest.isChunkBoundary(path, end))) return response;
  const message = `${formatRange({ start, end })} of ${path} are neither whole chunks, nor the file's start or index`;
  throw new ChunkpayError("not_listed", message);
}

/** Returns `response` if `request` asks for the start of an advert's file, segment or index, and else throws. */
export function checkAdvertRange(request: HttpRequest, response: HttpResponse): HttpResponse {
  if (!Object.keys(request.headers).some((name) => /^range$/i.test(name)) || !isSuccess(response)) return response;
  const range = parseRange(request);
  // dash.js copies the text of a range from the MPD, and a server may accept more forms than parseRange does.
  if (!range) throw new ChunkpayError("not_listed", `the range of ${describeUri(request.url)} is not FIRST-LAST`);
  // A server may ignore the range.
  const header = formatHeader(response, response.status === 206 ? 0 : range.start);
  const isSegmentStart =
    range.start === 0 ||
    SEGMENT_PATTERN.test(header) ||
    (range.start % TS_PACKET_BYTES === 0 && TS_SEGMENT_PATTERN.test(header));
  if ((isSegmentStart && range.end - range.start >= MIN_PREFIX_BYTES) || INDEX_PATTERN.test(header)) return response;
  const message = `${formatRange(range)} of ${describeUri(request.url)} start neither a segment nor an index`;
  throw new ChunkpayError("not_listed", message);
}

/** Returns up to 8 bytes from `offset` in hexadecimal. */
function formatHeader({ data }: HttpResponse, offset: number): string {
  return Array.from(new Uint8Array(data.slice(offset, offset + 8)), (byte) => (byte + 256).toString(16).slice(1)).join(
    "",
  );
}
