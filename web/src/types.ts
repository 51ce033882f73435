/** The options of {@link Chunkpay}. */
export interface Options {
  /** The name under which the title was published. */
  title: string;
  /**
   * The URL of the directory that holds `chunkpay.manifest`, or of any file in it, such as the top playlist.
   * Its query, such as a CDN signature, is sent with the manifest's files, and with other URLs once the CDN has
   * refused one without it.
   */
  titleUrl: string | URL;
  /** The publisher's Ed25519 public key in base64, or several keys during a rotation. */
  publisherKey: string | string[];
  /** Without it, the title is verified and played from the origin. */
  swarm?: SwarmOptions;
  /**
   * The name of the title that is likely to follow, such as the next episode. The change to it then needs no exchange
   * with the service. Creating that title's `Chunkpay` early has the same effect.
   */
  nextTitle?: string;
  settings?: Partial<Settings>;
  /** Whether requests to the CDN carry cookies, as in `fetch`. */
  credentials?: RequestCredentials;
  /** Returns the request to send instead of `request`, for a CDN that signs each URL or expects a header. */
  prepareRequest?: (request: Request) => Request | Promise<Request>;
  /** How requests for premium files carry the entitlement. Default "query". */
  entitlementIn?: "query" | "header" | "cookie";
  /** The domain of the entitlement's cookie, if the CDN's host is not the page's. */
  entitlementCookieDomain?: string;
  /** Accepts playlists that differ from the signed ones, as after ad stitching. The title's segments are still verified. */
  rewrittenPlaylists?: RewrittenPlaylists;
  /** The location of `chunkpay.wasm`. The default is beside this module. */
  wasmUrl?: string | URL;
}

/** The options of {@link Chunkpay.connect}, which are those of the titles that follow. */
export interface ConnectOptions extends Pick<Options, "wasmUrl"> {
  swarm: SwarmOptions;
}

/** Which URLs a rewritten playlist may name. Any other segment is refused. */
export interface RewrittenPlaylists {
  /** The hosts, as in `URL.host`, whose segments are played unverified. */
  advertHosts: string[];
  /** Returns the path in the manifest of a URL of the title that is outside the directory of `titleUrl`. */
  mapUrl?: (url: URL) => string | undefined;
}

/** How a viewer reaches the gateways and other viewers. */
export interface SwarmOptions {
  /**
   * The base URL of any gateway, or of a cache of the gateway directory. Several gateways' URLs replace the directory:
   * the page dials one at random, and another if that does not serve.
   */
  gatewayUrl: string | URL | (string | URL)[];
  /** The key that `chunkpay gateway-key` prints. With it, a new connection gets its first chains a round trip sooner. */
  gatewayKey?: string;
  /** A stable name of the account, which selects its wallets in this browser. It is not sent anywhere. */
  account: string;
  /** Returns a login token. It is called again when the token expires, or does not allow the next title. */
  login: () => string | Promise<string>;
  /**
   * STUN and TURN servers. The default is those that the gateways name. A function is called before each
   * connection, so that it can renew TURN credentials; it should cache them until they expire.
   */
  iceServers?: RTCIceServer[] | (() => RTCIceServer[] | Promise<RTCIceServer[]>);
  /** Sends all traffic through TURN, which hides the viewer's address from peers. */
  relayOnly?: boolean;
  /** Lets cash pay for chunks once allowance and promo are used up. */
  useCash?: boolean;
  /** Returns the WebSocket URL of the gateway at `address`, for a page that reaches gateways through a proxy. */
  formatSocketUrl?: (address: string) => string;
}

/** The viewer's choices, which may change during playback. */
export interface Settings {
  /**
   * Serves other viewers for credit. Default false. It has no effect on a metered link.
   * After a change of title, the viewers that were being served keep the earlier one for up to 10 minutes.
   */
  upload: boolean;
  /** The cap, below which the rate follows what the link has to spare. Default 100,000,000. */
  uploadBitsPerSecond: number;
  /** The most that this browser uploads for the site in a calendar month, seeding included. Default 0, which is no limit. */
  monthlyUploadBytes: number;
  /** For a `Seeder`: fetches and serves titles that lack uploaders. Default false. */
  seed: boolean;
  /** For a `Seeder`: offers a title to new viewers after its player has closed. Default false. */
  serveEarlierTitles: boolean;
  /** Marks the link as metered although the browser does not report it. Default false. */
  metered: boolean;
  /** Switches off downloads from peers and uploads. The title is still verified. Default false. */
  originOnly: boolean;
  /** The memory for chunks. Default a tenth of the device's, up to 800 MiB, and at most 128 MiB while not uploading. */
  cacheBytes: number;
  /** The most micro-credits that this session pays to peers. Default 0, which is no limit. */
  spendingLimit: number;
}

/** The totals of one session. */
export interface Statistics {
  /** Whether the viewer is logged in at a gateway. */
  connected: boolean;
  /** False if the operator has switched peers off for the account. */
  peersEnabled: boolean;
  /** The kind of this device's NAT, as far as the viewer has learned it. It decides which viewers can connect. */
  natKind: "unknown" | "open" | "endpoint_independent" | "port_restricted" | "symmetric" | "blocked";
  peerBytes: number;
  originBytes: number;
  uploadedBytes: number;
  /** What counts towards `Settings.monthlyUploadBytes`: all titles and tabs of the site, in this calendar month. */
  monthlyUploadedBytes: number;
  cacheBytes: number;
  /** The number of peers that this viewer downloads from. */
  uploaderCount: number;
  /** The number of peers that download from this viewer. */
  downloaderCount: number;
  /** The number of connected uploaders that this viewer keeps in reserve. */
  standbyCount: number;
  /** The number of uploaders so far that it tried to connect to. */
  offerCount: number;
  /** The number of its uploaders so far. */
  pairCount: number;
  /** The number of its uploaders so far that another viewer introduced, with no gateway involved. */
  relayedPairCount: number;
  /** Micro-credits paid to peers. After a pair breaks, it is an upper bound until the ledger has answered, and can then fall. */
  spent: number;
  /** Micro-credits earned after fees and losses. They reach the balance within a minute. */
  earned: number;
  /** Micro-credits of earnings that the ledger refused permanently, as after a restore. */
  lost: number;
  /** Micro-credits of earnings that may have been credited before their tokens expired, or before a restore. */
  unknown: number;
}

/** An account's acknowledged balance, in micro-credits. */
export interface Balance {
  cash: number;
  allowance: number;
  promo: number;
  /** The value of open payment chains, whose unused part is refunded. */
  escrow: number;
  debt: number;
  /** All earnings of the account so far. */
  earned: number;
}

/** The signed proof of a purchase of premium quality. */
export interface Entitlement {
  token: string;
  /** In milliseconds since the Unix epoch. */
  expiresAtMs: number;
}

/** The result of {@link Chunkpay.spend}. */
export interface Spent {
  balance: Balance;
  entitlement?: Entitlement;
}

/** What a spend buys, for `amount` micro-credits of cash. */
export interface Order {
  purpose: "quality" | "bill";
  amount: number;
  /** What the account had bought according to the quote of the spend, if that had one. */
  quote?: Pick<Quote, "qualityExpiresAtMs" | "billSpent">;
}

/** What the account has bought, on any device, and what it can buy now. Amounts are in micro-credits. */
export interface Quote {
  /** The price of one hour of premium quality. */
  qualityPrice: number;
  /** The end of the last entitlement, which may be in the past, or 0. */
  qualityExpiresAtMs: number;
  /** Set until that time. */
  entitlement?: Entitlement;
  /** The most that the account may spend on its bill in this period. */
  billAmount: number;
  /** The part of `billAmount` that it has spent. */
  billSpent: number;
  /** The number of that period. The quote pays nothing towards the bill of another. */
  billPeriod: number;
  /** Whether the operator has stopped the account's payments and purchases. */
  frozen: boolean;
  balance: Balance;
}

/**
 * The progress of a spend. It is `pending` until its outcome is known, and then `completed`, or `refused` with no
 * charge. It is `unknown` if the ledger no longer holds the result; a quote then shows whether it took effect.
 */
export interface SpendStatus extends Order {
  state: "pending" | "completed" | "refused" | "unknown";
  /** The cause of `refused` and `unknown`. */
  error?: ChunkpayError;
}

/** A premium rendition that the player's playlist lacks, as far as the playlist describes it. */
export interface LockedRendition {
  type: "video" | "audio" | "subtitles";
  bitsPerSecond: number | undefined;
  height: number | undefined;
  language: string | undefined;
}

/** The totals of a {@link Seeder}. */
export interface SeederStatistics {
  /** The titles that are being served. */
  titles: string[];
  /** The bytes fetched from the origin for seeding. */
  fetchedBytes: number;
  uploadedBytes: number;
  cacheBytes: number;
  downloaderCount: number;
  /** Micro-credits earned after fees. */
  earned: number;
  /** As in {@link Statistics}. */
  lost: number;
  unknown: number;
}

/** An error with a stable code. */
export class ChunkpayError extends Error {
  override name = "ChunkpayError";

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

/** The events of {@link Chunkpay}, and the argument of their listeners. */
export interface Events {
  /** Emitted each second, and once more with the final totals. */
  statistics: Statistics;
  /** Emitted when a reply from the ledger carries a different balance. */
  balance: Balance;
  /** Emitted when premium renditions become available. */
  entitlement: Entitlement;
  /** Emitted at each step of a spend, also of one that an earlier page left pending. */
  spend: SpendStatus;
  /** Playback continues after an error, unless the player also reports a fatal one. */
  error: ChunkpayError;
}
