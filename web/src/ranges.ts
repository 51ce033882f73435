// A player joins the ranges that it gets, so the server of unsigned playlists could compose any video if it chose them
// freely. internal/viewer/watch/ranges.go has the same rule.
import type { Chunk, Manifest } from "./manifest.js";
import { formatRange, type HttpRequest, type HttpResponse, isSuccess, parseRange } from "./player.js";
import { ChunkpayError } from "./types.js";

/** Less than any MP4 fragment, init section or TS packet. */
const MIN_PREFIX_BYTES = 64;
/** The type of MP4's box `sidx`, and the ID of WebM's element `Cues`. */
const [SIDX_TYPE, CUES_ID] = [0x73696478, 0x1c53bb6b];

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
  const view = new DataView(response.data);
  if (view.byteLength >= 8 && (view.getUint32(4) === SIDX_TYPE || view.getUint32(0) === CUES_ID)) return response;
  if ((await manifest.isChunkBoundary(path, start)) && (await manifest.isChunkBoundary(path, end))) return response;
  const message = `${formatRange({ start, end })} of ${path} are neither whole chunks, nor the file's start or index`;
  throw new ChunkpayError("not_listed", message);
}
