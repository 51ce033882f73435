// The interface between the player-neutral core and an adapter.

/** What the core needs from a player. */
export interface Player {
  /** The label of its playback reports. A custom adapter may leave it out, and is then `other`. */
  readonly platform?: "hls.js" | "shaka" | "dash.js" | "video.js";
  getMedia(): HTMLMediaElement | null | undefined;
  /**
   * Captures the position and the viewer's tracks, because the entitlement has started or ended, and the top playlist
   * has changed with it. It returns undefined if the player cannot reload now, as during an advert, and is then called
   * again each second. Without this method, a change takes effect when the page next loads the source.
   */
  prepareReload?(): Reload | undefined;
}

/**
 * Loads the current source again, with the captured state. It is called again if the playlist changes before the first
 * frame. `signal` aborts at that call, or when the title closes.
 */
export type Reload = (signal: AbortSignal) => void;

/**
 * A page can replace the hook by which an adapter loads, so the adapter checks each segment that its player has loaded
 * before the player can show it.
 */
export interface Verifier {
  /** Whether `data` is the buffer of a {@link PlayerResponse}, or a view of it. A copy is not. */
  isVerified(data: unknown): boolean;
  /** Emits and returns the error for a response that has bypassed chunkpay. The adapter then stops the player. */
  reportUnverified(url: string): Error;
}

/** One HTTP GET request. */
export interface HttpRequest {
  url: string;
  /** A byte range is in the header `Range`. */
  headers: Record<string, string>;
  /** Whether the request carries cookies across origins. Undefined leaves it to the player. */
  withCredentials?: boolean;
}

/** A request of the player for a playlist, an MPD or a segment. Keys, licences and steering bypass the core. */
export interface PlayerRequest extends HttpRequest {
  kind: "playlist" | "segment";
  /** Whether a playlist is a rendition of the current source. A player that lets steering replace its whole URI tells. */
  isRendition?: boolean;
  /** Whether the request is of the separate player of an interstitial, which a playlist or the page has named. */
  isInterstitial?: boolean;
  /** The start of a media segment on the player's timeline, if the player tells. */
  startSeconds?: number;
  /** Aborts when the player abandons the request. */
  signal: AbortSignal;
  /**
   * Sends a request with the player's own loader, timeouts and progress events. It obeys `signal`. A player that
   * measures by those events multiplies their times by `originShare`, which is that of the previous response.
   */
  send(request: HttpRequest, originShare?: number): Promise<HttpResponse>;
}

export interface HttpResponse {
  /** The HTTP status, 0 after a network error or an abort, or 408 after a timeout. */
  status: number;
  /** The URL after redirects. */
  url: string;
  data: ArrayBuffer;
}

export interface PlayerResponse extends HttpResponse {
  /**
   * The object that `send` returned, if this response is that one unchanged. The player's own timing and error
   * details then apply.
   */
  original?: HttpResponse;
  /**
   * Without `original`, the time that the origin would have taken. A player chooses the bit rate from it, because the
   * origin must be able to take over: a cache hit would inflate the estimate, and a wait for a peer deflate it.
   */
  durationMs: number;
  /** With `original`, its share of the downlink beside the peers. It would have taken that share of its time alone. */
  originShare: number;
}

export function isSuccess({ status }: HttpResponse): boolean {
  return status >= 200 && status < 300;
}

/** A byte range, whose `end` is exclusive and may be Infinity. */
export interface ByteRange {
  start: number;
  end: number;
}

export function parseRange({ headers }: HttpRequest): ByteRange | undefined {
  const [, start, last] = /^bytes=(\d+)-(\d*)$/.exec(headers.Range ?? "") ?? [];
  return start === undefined ? undefined : { start: Number(start), end: last ? Number(last) + 1 : Infinity };
}

export function formatRange({ start, end }: ByteRange): string {
  return `bytes=${start}-${end - 1}`;
}
