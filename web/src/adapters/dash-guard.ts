// A page can replace each class between the network and the buffer of dash.js, which keeps the first extension of a
// name. So the guard uses none: it listens to the events that carry a response, ahead of the listeners of dash.js.
import type { MediaPlayerClass } from "dashjs";
import type { Verifier } from "../player.js";

export interface FragmentRequest {
  url: string;
  type: string;
  mediaType?: string;
  /** It is NaN except for a media segment. */
  startTime: number;
  /** It has `segments` only if they come from an index. */
  representation?: { segments?: unknown } | null;
}

interface FragmentEvent {
  request: FragmentRequest;
  response: unknown;
}

/** Text has no identity, so the request of dash.js stands for an MPD that chunkpay has delivered. */
const deliveredRequests = new WeakSet();
/**
 * A forged index could compose any video from ranges of the signed file, and no event carries an index. So this holds
 * the Representations whose index chunkpay has delivered.
 */
const indexedRepresentations = new WeakSet();

/** Records that chunkpay has answered `request`. */
export function recordDelivery(request: FragmentRequest): void {
  const { type, startTime, representation } = request;
  deliveredRequests.add(request);
  // dash.js requests an index as a media segment without a time.
  if (representation && type === "MediaSegment" && Number.isNaN(startTime)) indexedRepresentations.add(representation);
}

function hasUnverifiedIndex({ representation }: FragmentRequest): boolean {
  return !!representation?.segments && !indexedRepresentations.has(representation);
}

/** Unloads the source of `player` at a segment, an index or an MPD that chunkpay has not verified. */
export function guardPlayer(
  player: MediaPlayerClass,
  getVerifier: () => Verifier,
  isPageSubtitle: (url: string) => boolean,
): void {
  const addFirstListener = (type: string, listener: (event: never) => void) =>
    player.on(type, listener as () => void, undefined, { priority: Infinity });
  const stopPlayer = (url: string) => {
    getVerifier().reportUnverified(url);
    // The other listeners of the current event still need the stream.
    void Promise.resolve().then(() => player.attachSource(null as never));
  };

  const checkFragment = (event: FragmentEvent) => {
    const { request, response } = event;
    if (!response || (getVerifier().isVerified(response) && !hasUnverifiedIndex(request))) return;
    if (request.mediaType === "text" && isPageSubtitle(request.url)) return;
    event.response = null;
    stopPlayer(request.url);
  };
  addFirstListener("fragmentLoadingProgress", checkFragment);
  addFirstListener("fragmentLoadingCompleted", checkFragment);

  /** The requests for an MPD that have started since the last one was parsed. */
  let mpdRequests: { url: string }[] = [];
  addFirstListener("manifestLoadingStarted", ({ request }: FragmentEvent) => mpdRequests.push(request));
  addFirstListener("originalManifestLoaded", () => {
    const [first] = mpdRequests;
    if (first && !mpdRequests.some((request) => deliveredRequests.has(request))) stopPlayer(first.url);
    mpdRequests = [];
  });
}
