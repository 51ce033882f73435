// A title's entitlement to premium files. It expires by the service's clock, since a device's may be hours off.
import type { Entitlement, Options } from "./types.js";

const COOKIE_NAME = "chunkpay_entitlement";
/** A player leaves premium this long before the expiry, so that the CDN refuses none of its requests. */
export const EXPIRY_MARGIN_MS = 5000;
/** How long an entitlement lasts that the ledger has confirmed, if the only clock at hand says that it has ended. */
const LEASE_MS = 90_000;
/** The time by which a reply may be older than its arrival. */
const REPLY_AGE_MS = 2000;
/** How long a viewer waits for a ticket before it asks a gateway for the time. */
const TICKET_TIMEOUT_MS = 5000;

/** The least change of the device's clock that invalidates an offset to it. */
const CLOCK_STEP_MS = 5000;

/** Returns a function that tells by how much the device's clock has been set since this call, or 0. A suspension may also count. */
export function watchClockStep(): () => number {
  const readOriginMs = () => Date.now() - performance.now();
  const originMs = readOriginMs();
  return () => {
    const stepMs = readOriginMs() - originMs;
    return Math.abs(stepMs) > CLOCK_STEP_MS ? stepMs : 0;
  };
}

export class EntitlementHolder {
  readonly #options: Options;
  #entitlement: Entitlement | undefined;
  /** The service's time minus the device's. */
  #clockOffsetMs = 0;
  #clockSource: "device" | "lease" | "gateway" = "device";
  /** When the ledger was last asked whether the entitlement has ended, by the device's clock. */
  #checkedAtMs = 0;
  #readClockStepMs = watchClockStep();
  /** Whether the ledger has yet to be asked after a step of the device's clock. */
  #hasUncheckedStep = false;
  /** When a gateway is next asked for the time, by `performance.now`. Undefined until the first chance. */
  #measureAtMs: number | undefined;

  constructor(options: Options) {
    this.#options = options;
  }

  /** The entitlement, until it expires. */
  get current(): Entitlement | undefined {
    return this.remainingMs > 0 ? this.#entitlement : undefined;
  }

  get remainingMs(): number {
    this.#applyClockStep();
    return (this.#entitlement?.expiresAtMs ?? -Infinity) - (Date.now() + this.#clockOffsetMs);
  }

  setEntitlement(entitlement: Entitlement | undefined): void {
    this.#entitlement = entitlement;
    this.writeCookie();
  }

  /** Sets the clock from the gateways' time, which a viewer learns only while it uses peers. */
  setClockOffset(offsetMs: number): void {
    [this.#clockOffsetMs, this.#clockSource] = [offsetMs, "gateway"];
    this.#readClockStepMs = watchClockStep();
    if (this.#entitlement) this.writeCookie();
  }

  /** Returns whether to ask a gateway for the time now, because the entitlement may last by a clock that is slow. */
  takeDueMeasurement(): boolean {
    if (!this.current || this.#clockSource === "gateway") return false;
    if (performance.now() < (this.#measureAtMs ??= performance.now() + TICKET_TIMEOUT_MS)) return false;
    this.#measureAtMs = performance.now() + LEASE_MS;
    return true;
  }

  /** Moves the clock forward to `timeMs`, which is the time of a gateway or of its proxy. */
  recordServerTime(timeMs: number): void {
    const [previousRemainingMs, offsetMs] = [this.remainingMs, timeMs - Date.now()];
    this.#measureAtMs = Infinity;
    if (!(offsetMs > this.#clockOffsetMs) || this.#clockSource === "gateway") return;
    [this.#clockOffsetMs, this.#clockSource] = [offsetMs, "device"];
    // The clock of a proxy may be fast.
    if (!this.current) this.#leaseUntilReply(previousRemainingMs);
  }

  /** Corrects the clock by a reply of the ledger, which has an entitlement only if `expiresAtMs` is in the future. */
  recordReply(expiresAtMs: number, isEntitled: boolean): void {
    if (expiresAtMs === 0) return;
    this.#applyClockStep();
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
    const [remainingMs, hasStepped] = [this.remainingMs, this.#hasUncheckedStep];
    this.#hasUncheckedStep = false;
    if (hasStepped && this.#entitlement) return true;
    const latestMs = this.#clockSource === "lease" ? LEASE_MS / 2 : -2 * REPLY_AGE_MS;
    const isDue = this.#clockSource !== "gateway" && remainingMs < latestMs && remainingMs > -LEASE_MS;
    if (!isDue || Math.abs(Date.now() - this.#checkedAtMs) < LEASE_MS / 3) return false;
    this.#checkedAtMs = Date.now();
    return true;
  }

  /** After a step of the device's clock, the offset is a guess. So the entitlement lasts until the ledger has replied. */
  #applyClockStep(): void {
    const stepMs = this.#readClockStepMs();
    if (stepMs === 0) return;
    [this.#readClockStepMs, this.#measureAtMs] = [watchClockStep(), undefined];
    if (this.#clockSource === "gateway") this.#clockSource = "device";
    this.#leaseUntilReply(this.remainingMs + stepMs);
  }

  /** After the clock has moved, has the ledger asked, and keeps up to LEASE_MS of `previousRemainingMs` meanwhile. */
  #leaseUntilReply(previousRemainingMs: number): void {
    const [remainingMs, leaseMs] = [this.remainingMs, Math.min(previousRemainingMs, LEASE_MS)];
    this.#hasUncheckedStep = true;
    if (leaseMs > Math.max(remainingMs, 0))
      [this.#clockOffsetMs, this.#clockSource] = [this.#clockOffsetMs + remainingMs - leaseMs, "lease"];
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
