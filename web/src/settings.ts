import type { CoreError, CoreSwarm } from "./core.js";
import type { Bytes } from "./crypto.js";
import { convertError } from "./errors.js";
import { enableHiddenTimers } from "./timers.js";
import type { Settings, SwarmOptions } from "./types.js";

const MIB = 1024 * 1024;
/** A larger cache serves only other viewers. */
const PLAYBACK_CACHE_BYTES = 128 * MIB;

/** Returns a tenth of the device's memory, up to 800 MiB. Only Chromium reports the memory. */
function getDeviceCacheBytes(): number {
  const memoryGib = typeof navigator === "object" && (navigator as { deviceMemory?: number }).deviceMemory;
  return memoryGib ? Math.round(Math.min(memoryGib, 8) * 100) * MIB : 256 * MIB;
}

export const DEFAULT_SETTINGS: Readonly<Settings> = {
  upload: false,
  uploadBitsPerSecond: 100_000_000,
  monthlyUploadBytes: 0,
  seed: false,
  serveEarlierTitles: false,
  metered: false,
  originOnly: false,
  cacheBytes: getDeviceCacheBytes(),
  spendingLimit: 0,
};

/** The Network Information API, which only some browsers have. */
export function getNetworkInformation(): (EventTarget & { type?: string; saveData?: boolean }) | undefined {
  return (navigator as { connection?: EventTarget }).connection;
}

export function isMetered(settings: Settings): boolean {
  const network = getNetworkInformation();
  return (
    settings.metered || network?.saveData === true || network?.type === "cellular" || network?.type === "bluetooth"
  );
}

/** Returns `settings` with `changes` applied. It throws a TypeError for an unknown name or an invalid value. */
export function mergeSettings(settings: Settings, changes: Partial<Settings> = {}): Settings {
  for (const name of Object.keys(changes)) {
    const value: unknown = changes[name as keyof Settings];
    const expectedType = typeof DEFAULT_SETTINGS[name as keyof Settings];
    if (expectedType === "undefined") throw new TypeError(`${name} is not a setting`);
    if (typeof value !== expectedType || (typeof value === "number" && !(Number.isSafeInteger(value) && value >= 0))) {
      const expected = expectedType === "number" ? "a non-negative integer" : "a boolean";
      throw new TypeError(`setting ${name} is ${String(value)}, expected ${expected}`);
    }
  }
  return { ...settings, ...changes };
}

/** Returns the settings for the module, in which a cap of 0 switches uploading off. */
export function convertSettings(settings: Settings): Settings {
  if (settings.upload && !settings.originOnly && !isMetered(settings)) {
    enableHiddenTimers();
    return settings;
  }
  const { cacheBytes } = settings;
  const isDefaultCache = cacheBytes === DEFAULT_SETTINGS.cacheBytes;
  return {
    ...settings,
    uploadBitsPerSecond: 0,
    cacheBytes: isDefaultCache ? Math.min(cacheBytes, PLAYBACK_CACHE_BYTES) : cacheBytes,
  };
}

/** Array.flat needs Chromium 69. */
function listValues<Value>(values: Value | Value[]): Value[] {
  return Array.isArray(values) ? values : [values];
}

export function decodePublisherKeys(keys: string | string[]): Uint8Array<ArrayBuffer>[] {
  return listValues(keys).map((key) => {
    if (!/^[A-Za-z0-9+/]{43}=$/.test(key)) throw new TypeError(`publisherKey ${key} is not 32 bytes in base64`);
    return decodeBase64(key);
  });
}

/** Returns undefined without a key, and on a page without HTTPS, which has no WebCrypto. */
export function decodeGatewayKey({ gatewayKey }: SwarmOptions): Bytes | undefined {
  const key = gatewayKey?.trim();
  if (key && !/^B[A-Za-z0-9+/]{86}=$/.test(key)) throw new TypeError(`gatewayKey ${key} is not 65 bytes in base64`);
  return key && isSecureContext ? decodeBase64(key) : undefined;
}

function decodeBase64(text: string): Bytes {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}

export function resolveGatewayUrls({ gatewayUrl }: SwarmOptions): URL[] {
  return listValues(gatewayUrl).map((url) => new URL(url, document.baseURI));
}

export function convertSwarmOptions(options: SwarmOptions, reportError: (error: CoreError) => void): CoreSwarm {
  const urls = resolveGatewayUrls(options);
  // An invalid key is reported here, although only a connection uses it.
  decodeGatewayKey(options);
  // Any other URL serves only the directory.
  const canDial = (url: URL) => options.formatSocketUrl ?? (url.protocol === "https:" && url.pathname === "/");
  if (urls.length === 0 || (urls.length > 1 && !urls.every(canDial))) {
    throw new TypeError(`gatewayUrl is [${urls.join(", ")}], expected one URL, or several HTTPS URLs without a path`);
  }
  const buildDirectoryUrl = (url: URL | undefined) => {
    const directoryUrl = new URL(String(url));
    directoryUrl.pathname = directoryUrl.pathname.replace(/\/?$/, "/v1/directory");
    directoryUrl.searchParams.set("format", "binary");
    return directoryUrl;
  };
  const directoryUrl = buildDirectoryUrl(urls[0]);
  return {
    async getIceServers() {
      const { iceServers = [] } = options;
      const servers = typeof iceServers === "function" ? await iceServers() : iceServers;
      return servers.map(({ urls, username = "", credential = "" }) => ({
        urls: listValues(urls),
        username,
        credential,
      }));
    },
    relayOnly: options.relayOnly === true,
    useCash: options.useCash === true,
    reportError,
    login: async () => options.login(),
    gatewayAddresses: urls.filter(canDial).map(({ hostname, port }) => `${hostname}:${port || "443"}`),
    async fetchDirectory(signal) {
      const response = await fetch(directoryUrl, { signal });
      if (!response.ok) throw new Error(`${directoryUrl.href} returned HTTP status ${response.status}`);
      return new Uint8Array(await response.arrayBuffer());
    },
    async fetchServerTime() {
      const requests = urls.map((url) => fetch(buildDirectoryUrl(url), { method: "HEAD", cache: "no-store" }));
      // Promise.any needs Chromium 85.
      const { headers } = await new Promise<Response>((resolve, reject) => {
        Promise.all(requests.map((request) => request.then(resolve, () => undefined))).then(
          () => reject(new Error(`no gateway of [${urls.join(", ")}] has told its time`)),
          reject,
        );
      });
      return Date.parse(headers.get("Date") ?? "");
    },
    formatSocketUrl(address) {
      try {
        if (options.formatSocketUrl) return options.formatSocketUrl(address);
      } catch (error) {
        reportError(convertError(error, "gateway_unreachable"));
      }
      return `wss://${address}/v1/connect`;
    },
  };
}
