// Says where the video comes from and what is wrong, from what the page has observed.
import type { Balance, Statistics } from "../src/index.js";
import { formatPeerCount, getElement, setText, setVisible } from "./view.js";

export interface Observations {
  /** Undefined until the session has started. */
  statistics: Statistics | undefined;
  balance: Balance | undefined;
  usesPeers: boolean;
  isOriginSilent: boolean;
  /** A read of the ledger is overdue. */
  isLedgerSilent: boolean;
  /** Undefined from the loss of peers, which a freeze also causes, until a later quote. */
  isFrozen: boolean | undefined;
  /** The login service or a gateway has refused the account since the last connection. */
  isLoginRefused: boolean;
  /** The player has reported a fatal error, and has loaded nothing since. */
  isStopped: boolean;
  /** `lingering` lasts from a click on Stop until the page has stopped uploading. */
  phase: "playing" | "lingering" | "closed";
  /** The codes of all errors so far. */
  errorCodes: Set<string>;
}

interface Status {
  label: string;
  explanation: string;
  isHealthy: boolean;
}

const SAVED_EARNINGS = "Earnings are kept in this browser until it is back.";

export function describeStatus(observed: Observations): Status {
  const { statistics, balance, usesPeers, isOriginSilent, isLedgerSilent, errorCodes } = observed;
  const isUnfunded = balance !== undefined && balance.allowance + balance.promo + balance.escrow === 0;
  // A peer that cannot be paid may connect, but serves nothing.
  const peerCount = isUnfunded ? 0 : (statistics?.uploaderCount ?? 0);
  const source = peerCount > 0 ? `Playing from ${formatPeerCount(peerCount)}` : "Playing from the origin";
  const describeFault = (fault: string, explanation: string) => ({
    label: `${source}, ${fault}`,
    explanation,
    isHealthy: false,
  });
  if (observed.phase === "lingering") {
    const explanation = "You earn for up to a minute more. Switch off Upload and earn to end that now.";
    return { label: "Stopped, still uploading", explanation, isHealthy: true };
  }
  if (observed.phase === "closed")
    return { label: "Stopped", explanation: "Press Open to watch again.", isHealthy: true };
  if (isOriginSilent) {
    return {
      label: "The origin is not answering",
      explanation:
        "The video plays what is buffered and what connected peers have, and then waits. " +
        "On a local cluster the origin also carries this page's payments. Run chunkpay status to see what is down.",
      isHealthy: false,
    };
  }
  if (observed.isStopped) return { label: "The video is not loading", explanation: "", isHealthy: false };
  if (!statistics && errorCodes.has("wasm_unavailable"))
    return describeFault("no peer module", "The module did not load. Reload to try again.");
  if (observed.isLoginRefused)
    return describeFault("login refused", "Peers, the balance and purchases need a login. Check the account's name.");
  if (!statistics) return { label: "Starting", explanation: "The video starts from the origin.", isHealthy: true };
  if (!statistics.connected) {
    return describeFault(
      "no gateway",
      `No gateway is connected, so new peers, the balance and purchases wait. ${SAVED_EARNINGS}`,
    );
  }
  if (isLedgerSilent) {
    return describeFault(
      "payments delayed",
      `The payment service is not answering, so new peers, the balance and purchases wait. ${SAVED_EARNINGS}`,
    );
  }
  if (observed.isFrozen)
    return describeFault("account frozen", "This account cannot pay new peers or make purchases. Contact support.");
  if (peerCount > 0) {
    const explanation = "Each chunk is verified before it is paid for. The origin supplies what peers cannot.";
    return { label: source, explanation, isHealthy: true };
  }
  if (!usesPeers) return { label: source, explanation: "You switched peers off, so you pay nothing.", isHealthy: true };
  if (!statistics.peersEnabled)
    return describeFault("peers disabled", observed.isFrozen === false ? "The operator has switched peers off." : "");
  if (errorCodes.has("webrtc_unavailable") && statistics.pairCount === 0)
    return describeFault("WebRTC blocked", "This browser cannot connect to other viewers.");
  if (errorCodes.has("stun_unreachable") && statistics.pairCount === 0)
    return describeFault("UDP blocked", "No STUN server answers, so only viewers on this network can connect.");
  if (balance && balance.debt > 0) {
    return describeFault("account in debt", "Peers cannot be paid until the debt is repaid. Uploading still earns.");
  }
  if (isUnfunded) {
    return {
      label: source,
      explanation: "You have no allowance to pay peers. Uploading still earns.",
      isHealthy: true,
    };
  }
  if (statistics.offerCount > 0 && statistics.pairCount === 0) {
    const explanation =
      "Other viewers were found, but none has connected yet. If that lasts, a firewall may block WebRTC.";
    return { label: source, explanation, isHealthy: true };
  }
  return { label: source, explanation: "No other viewer is uploading this part at this quality.", isHealthy: true };
}

export function showStatus({ label, explanation, isHealthy }: Status): void {
  setText("connection", label);
  setText("explanation", explanation);
  getElement("connection", Element).classList.toggle("healthy", isHealthy);
}

/** The error codes that need a notice. Each has its cause, and what the viewer can expect. */
const NOTICES: Partial<Record<string, string>> = {
  integrity: "The origin sent data that the publisher did not sign. It was not played.",
  origin_forbidden: "Premium qualities need a purchase that has not expired.",
  origin_not_found: "The origin lacks a file of this title. Publish the title again.",
  not_listed: "The playlist names a file that was not published. Publish the title again.",
  unsupported_version: "This title was published by a later version of chunkpay. Update the player.",
  wasm_unavailable: "The peer module did not load, so the video plays from the origin. Reload to try again.",
  webrtc_unavailable: "This browser cannot connect to peers, so the video plays from the origin.",
  stun_unreachable: "This network may block connections to peers, so the video plays from the origin.",
  turn_unreachable: "The relay server does not answer, so fewer peers can connect.",
  wallet_unavailable: "This browser cannot store a wallet. If it crashes, up to a minute of earnings is lost.",
  unauthenticated: "The gateway refused this account's login, so the video plays from the origin.",
  expired: "Some earnings may have expired, because this browser did not reach the service in time.",
  already_final: "Some earnings may not have been credited.",
  chain_lost: "Some earnings may have been lost when the service was restored from a backup.",
};

/** The status below the video explains these. */
const EXPLAINED_CODES = ["gateway_unreachable", "timeout", "disabled", "unavailable", "overloaded", "frozen"];
/** How long a notice outlasts the last occurrence of its cause. */
const NOTICE_MS = 10_000;
let noticeTimer: number | undefined;

/** Shows a problem above the video until the next call. An empty `text` hides it. */
export function showNotice(text: string): void {
  clearTimeout(noticeTimer);
  setText("notice", text);
  setVisible("notice", text !== "");
}

export function showBriefNotice(text: string): void {
  showNotice(text);
  noticeTimer = setTimeout(() => showNotice(""), NOTICE_MS);
}

export function showError({ code, message }: { code: string; message: string }): void {
  console.warn(`chunkpay: ${code}: ${message}`);
  if (EXPLAINED_CODES.includes(code)) return;
  showBriefNotice(NOTICES[code] ?? "A request failed, and the video continues. The browser's console has the details.");
}
