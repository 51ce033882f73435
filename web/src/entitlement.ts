// A title's entitlement to premium files. It expires by the service's clock, since a device's may be hours off.
import type { Entitlement, Options } from "./types.js";

const COOKIE_NAME = "chunkpay_entitlement";
/** Automatic quality leaves premium this long before the expiry, because dash.js only repeats a refused request. */
export const EXPIRY_MARGIN_MS = 10_000;
/** How long an entitlement lasts that the ledger has confirmed, if the only clock at hand says that it has ended. */
const LEASE_MS = 90_000;
/** The time by which a reply may be older than its arrival. */
const REPLY_AGE_MS = 2000;

/** The least change of the device's clock that invalidates an offset to it. */
const CLOCK_STEP_MS = 5000;

/** Returns a function that tells whether the device's clock has been set since this call. A suspension may also count. */
export function watchClockStep(): () => boolean {
  const readOriginMs = () => Date.now() - performance.now();
  const originMs = readOriginMs();
  return () => Math.abs(readOriginMs() - originMs) > CLOCK_STEP_MS;
}

export class EntitlementHolder {
  readonly #options: Options;
  #entitlement: Entitlement | undefined;
  /** The service's time minus the device's. */
  #clockOffsetMs = 0;
  #clockSource: "device" | "lease" | "gateway" = "device";
  /** When the ledger was last asked whether the entitlement has ended, by the device's clock. */
  #checkedAtMs = 0;
  #hasClockStepped = watchClockStep();

  constructor(options: Options) {
    this.#options = options;
  }

  /** The entitlement, until it expires. */
  get current(): Entitlement | undefined {
    return this.remainingMs > 0 ? this.#entitlement : undefined;
  }

  get remainingMs(): number {
    return (this.#entitlement?.expiresAtMs ?? -Infinity) - (Date.now() + this.#clockOffsetMs);
  }

  setEntitlement(entitlement: Entitlement | undefined): void {
    this.#entitlement = entitlement;
    this.writeCookie();
  }

  /** Sets the clock from the gateways' time, which a viewer learns only while it uses peers. */
  setClockOffset(offsetMs: number): void {
    [this.#clockOffsetMs, this.#clockSource] = [offsetMs, "gateway"];
    this.#hasClockStepped = watchClockStep();
    if (this.#entitlement) this.writeCookie();
  }

  /** Corrects the clock by a reply of the ledger, which has an entitlement only if `expiresAtMs` is in the future. */
  recordReply(expiresAtMs: number, isEntitled: boolean): void {
    if (expiresAtMs === 0) return;
    this.#takeClockStep();
    if (this.#clockSource === "gateway") return;
    const remainingMs = expiresAtMs - (Date.now() + this.#clockOffsetMs);
    if (isEntitled && remainingMs < (this.#clockSource === "lease" ? LEASE_MS : -REPLY_AGE_MS))
      [this.#clockOffsetMs, this.#clockSource] = [expiresAtMs - LEASE_MS - Date.now(), "lease"];
    else if (!isEntitled && remainingMs > 0) this.#clockOffsetMs = expiresAtMs - Date.now();
    else return;
    if (this.#entitlement) this.writeCookie();
  }

  /** Returns whether to ask the ledger now, because the entitlement ends by a clock that may be fast. */
  takeDueCheck(): boolean {
    if (this.#takeClockStep() && this.#entitlement) return true;
    const { remainingMs } = this;
    const latestMs = this.#clockSource === "lease" ? LEASE_MS / 2 : -2 * REPLY_AGE_MS;
    const isDue = this.#clockSource !== "gateway" && remainingMs < latestMs && remainingMs > -LEASE_MS;
    if (!isDue || Math.abs(Date.now() - this.#checkedAtMs) < LEASE_MS / 3) return false;
    this.#checkedAtMs = Date.now();
    return true;
  }

  /** Returns whether the device's clock has been set. The offset is then a guess, which the ledger's replies correct. */
  #takeClockStep(): boolean {
    if (!this.#hasClockStepped()) return false;
    this.#hasClockStepped = watchClockStep();
    if (this.#clockSource === "gateway") this.#clockSource = "device";
    return true;
  }

  /** Makes the cookie this account's, or deletes it. The pages of all accounts share it. */
  writeCookie(): void {
    const { entitlementIn, entitlementCookieDomain } = this.#options;
    if (entitlementIn !== "cookie") return;
    const token = this.current?.token;
    writeCookie(token ?? "", token ? Math.ceil(this.remainingMs / 1000) : 0, entitlementCookieDomain);
  }
}

/** Deletes the cookie for each domain that this page or an earlier one may have chosen. */
export function deleteEntitlementCookies(): void {
  if (!document.cookie.includes(`${COOKIE_NAME}=`)) return;
  const domains = location.hostname.split(".").map((_, index, labels) => labels.slice(index).join("."));
  for (const domain of [undefined, ...domains]) writeCookie("", 0, domain);
}

function writeCookie(token: string, seconds: number, domain: string | undefined): void {
  const secure = location.protocol === "https:" ? "; Secure" : "";
  document.cookie = `${COOKIE_NAME}=${token}; Path=/; Max-Age=${seconds}${domain ? `; Domain=${domain}` : ""}${secure}`;
}
