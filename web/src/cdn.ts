import type { Bytes } from "./crypto.js";
import type { EntitlementHolder } from "./entitlement.js";
import { ManifestUnavailableError, OriginError, TIMEOUT_STATUS } from "./errors.js";
import { type HttpRequest, type HttpResponse, isSuccess, type PlayerRequest } from "./player.js";
import type { Options } from "./types.js";

const MANIFEST_ATTEMPT_COUNT = 4;
const MANIFEST_TIMEOUT_MS = 10_000;
const FIRST_RETRY_DELAY_MS = 250;
/** Until a longer Retry-After is this close, requests for the manifest fail without being sent. */
const MAX_RETRY_DELAY_MS = 5000;
const MAX_RETRY_AFTER_MS = 60_000;

/** Adds the page's credentials to requests for the title's files. No other code sees them. */
export class Cdn {
  readonly titleUrl: URL;
  readonly #options: Options;
  readonly #entitlement: EntitlementHolder;
  /** The hosts that get the page's credentials. */
  readonly #isTrusted: (url: URL) => boolean;
  /** Whether the CDN has refused a URL as written, and accepted it with the query of `titleUrl`. */
  #needsTitleQuery = false;
  /** The kinds of request that the CDN has accepted with a query of their own. Status 0 is then no refusal. */
  readonly #selfSignedKinds = new Set<PlayerRequest["kind"]>();
  /** Whether the CDN has refused a file of the manifest with that query, and accepted it without. */
  #refusesTitleQuery = false;
  /** The last response to a request for the manifest that had Retry-After. */
  #overload = { status: 0, untilMs: 0 };

  constructor(options: Options, entitlement: EntitlementHolder, isTrusted: (url: URL) => boolean) {
    this.#entitlement = entitlement;
    this.#isTrusted = isTrusted;
    this.#options = options;
    this.titleUrl = new URL(options.titleUrl, document.baseURI);
  }

  /** Sends `request` for a file of the title with the loader of `sender`. `mayBeGuarded` is called after a refusal. */
  async send(
    sender: PlayerRequest,
    request: HttpRequest,
    isPremium: boolean,
    mayBeGuarded: () => Promise<boolean>,
  ): Promise<HttpResponse> {
    const response = await this.#sendSigned(sender, request, isPremium);
    // A CDN may guard the whole directory of a premium rendition, which also holds its init section.
    const mayNeedEntitlement = !isPremium && this.#entitlement.current && [401, 403].includes(response.status);
    return mayNeedEntitlement && (await mayBeGuarded()) ? this.#sendSigned(sender, request, true) : response;
  }

  async #sendSigned(sender: PlayerRequest, request: HttpRequest, isPremium: boolean): Promise<HttpResponse> {
    const sendTo = async (url: string) => sender.send(await this.#authorize({ ...request, url }, isPremium));
    const { search, origin } = new URL(request.url);
    const titleQuery = this.titleUrl.search.slice(1);
    if (search.includes(titleQuery) || origin !== this.titleUrl.origin) return sendTo(request.url);
    // A CDN that signs a directory expects the query on URLs that the playlists write without it.
    const signedUrl = appendQuery(request.url, titleQuery);
    if (this.#needsTitleQuery) return sendTo(signedUrl);
    const response = await sendTo(request.url);
    if (search && isSuccess(response)) this.#selfSignedKinds.add(sender.kind);
    const isBroken = response.status === 0 && search !== "" && this.#selfSignedKinds.has(sender.kind);
    if (!isRefusal(response) || isBroken || sender.signal.aborted) return response;
    const signedResponse = await sendTo(signedUrl);
    this.#needsTitleQuery ||= isSuccess(signedResponse);
    // Status 0 may also be a broken connection, which the player retries. The copy has none of the refusal's details.
    return response.status === 0 && isRefusal(signedResponse) ? { ...response } : signedResponse;
  }

  /**
   * Returns a file of the manifest. After a few transient failures, it rejects with a ManifestUnavailableError.
   * `isPremium` adds the viewer's entitlement.
   */
  async fetchManifestFile(path: string, isStale: boolean, isPremium = false): Promise<Bytes> {
    const fetchWith = (query: string) =>
      this.#fetchWithRetries(new URL(path + query, this.titleUrl).href, isStale, isPremium);
    const { search } = this.titleUrl;
    if (!search || this.#refusesTitleQuery) return fetchWith("");
    try {
      return await fetchWith(search);
    } catch (error) {
      // A presigned URL's query is valid for its own file only.
      if (!(error instanceof OriginError && isRefusal(error))) throw error;
      const data = await fetchWith("").catch((secondError: unknown) => {
        throw secondError instanceof ManifestUnavailableError ? secondError : error;
      });
      this.#refusesTitleQuery = true;
      return data;
    }
  }

  async #fetchWithRetries(url: string, isStale: boolean, isPremium: boolean): Promise<Bytes> {
    for (let attempt = 1, delayMs = 0; ; attempt++) {
      delayMs = Math.max(delayMs, this.#overload.untilMs - Date.now());
      if (delayMs > MAX_RETRY_DELAY_MS) throw new ManifestUnavailableError(url, this.#overload.status);
      if (delayMs > 0) await new Promise((resolve) => setTimeout(resolve, delayMs));
      const response = await this.#fetchOnce(url, isStale, isPremium);
      if (isSuccess(response)) return new Uint8Array(response.data);
      if (response.status !== 0 && isRefusal(response)) throw new OriginError(url, response.status);
      if (attempt === MANIFEST_ATTEMPT_COUNT) throw new ManifestUnavailableError(url, response.status);
      delayMs = FIRST_RETRY_DELAY_MS * 2 ** (attempt - 1);
    }
  }

  /** Replaces bytes that failed verification in the browser's cache, which would answer the player's retry with them. */
  async refreshCache(request: HttpRequest): Promise<void> {
    const response = await fetch(await this.#createRequest(request, false, "reload"));
    await response.arrayBuffer();
  }

  async #createRequest(request: HttpRequest, isPremium: boolean, cache: RequestCache): Promise<Request> {
    const { url, headers, withCredentials } = await this.#authorize(request, isPremium);
    return new Request(url, { headers, credentials: withCredentials ? "include" : "same-origin", cache });
  }

  async #fetchOnce(url: string, isStale: boolean, isPremium: boolean): Promise<HttpResponse> {
    const { credentials, prepareRequest } = this.#options;
    const original = new Request(url, { credentials, cache: isStale ? "reload" : "default" });
    // Without an await, the request is in transit while the page constructs its player.
    let request = original;
    if (isPremium)
      request = await this.#createRequest({ url, headers: {}, withCredentials: false }, true, original.cache);
    else if (prepareRequest) request = await prepareRequest(original);
    const controller = new AbortController();
    const timer = setTimeout(() => controller.abort(), MANIFEST_TIMEOUT_MS);
    try {
      const response = await fetch(request, { signal: controller.signal });
      const retryAfter = response.ok ? null : response.headers.get("Retry-After");
      if (retryAfter) this.#overload = { status: response.status, untilMs: Date.now() + parseRetryAfter(retryAfter) };
      return { status: response.status, url, data: await response.arrayBuffer() };
    } catch {
      return { status: controller.signal.aborted ? TIMEOUT_STATUS : 0, url, data: new ArrayBuffer(0) };
    } finally {
      clearTimeout(timer);
    }
  }

  async #authorize(original: HttpRequest, isPremium: boolean): Promise<HttpRequest> {
    const { entitlementIn = "query" } = this.#options;
    const { credentials, prepareRequest }: Partial<Options> = this.#isTrusted(new URL(original.url))
      ? this.#options
      : {};
    const request = { url: original.url, headers: { ...original.headers }, withCredentials: original.withCredentials };
    if (credentials) request.withCredentials = credentials === "include";
    const token = isPremium && this.#entitlement.current?.token;
    if (token && entitlementIn === "query") request.url = appendQuery(request.url, `entitlement=${token}`);
    if (token && entitlementIn === "header") request.headers["Chunkpay-Entitlement"] = token;
    if (token && entitlementIn === "cookie") {
      this.#entitlement.writeCookie();
      request.withCredentials = true;
    }
    if (!prepareRequest) return request;
    const init = { headers: request.headers, credentials: request.withCredentials ? "include" : credentials } as const;
    const prepared = await prepareRequest(new Request(request.url, init));
    const headers: Record<string, string> = {};
    prepared.headers.forEach((value, name) => (headers[name === "range" ? "Range" : name] = value));
    return { url: prepared.url, headers, withCredentials: prepared.credentials === "include" };
  }
}

/** Whether the CDN may have objected to the request itself. An error without CORS headers shows as status 0. */
export function isRefusal({ status }: { status: number }): boolean {
  return status === 0 ? navigator.onLine : status >= 400 && status < 500 && status !== TIMEOUT_STATUS && status !== 429;
}

/** Leaves the rest of `url` as it is written, which URLSearchParams would not. */
function appendQuery(url: string, query: string): string {
  const withoutFragment = url.replace(/#.*/, "");
  return `${withoutFragment}${withoutFragment.includes("?") ? "&" : "?"}${query}`;
}

/** Returns the delay in milliseconds, from a number of seconds or a date. */
function parseRetryAfter(value: string): number {
  const delayMs = /^\d+$/.test(value) ? 1000 * Number(value) : Date.parse(value) - Date.now();
  return Math.min(delayMs || 0, MAX_RETRY_AFTER_MS);
}
