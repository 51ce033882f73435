import type { Balance, Statistics } from "../src/index.js";

/** Returns the page's element with the given ID and class. */
export function getElement<Type extends Element>(id: string, type: new () => Type): Type {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`the page has no ${type.name} with ID ${id}`);
  return element;
}

export function setText(id: string, text: string): void {
  getElement(id, Element).textContent = text;
}

/** Shows a problem above the video, or hides the previous one. */
export function showNotice(text = ""): void {
  setText("notice", text);
  getElement("notice", HTMLElement).hidden = text === "";
}

export function formatCredits(microCredits: number, fractionDigits = 5): string {
  return (microCredits / 1e6).toFixed(fractionDigits);
}

function formatBytes(byteCount: number): string {
  return `${(byteCount / 1e6).toFixed(1)} MB`;
}

function formatPeerCount(count: number): string {
  return count === 1 ? "1 peer" : `${count} peers`;
}

export function showStatistics(statistics: Statistics): void {
  const totalBytes = statistics.peerBytes + statistics.originBytes;
  setText("connection", statistics.connected ? "Connected" : "Origin only");
  getElement("connection", Element).classList.toggle("connected", statistics.connected);
  setText("peer-share", totalBytes > 0 ? `${Math.round((100 * statistics.peerBytes) / totalBytes)}%` : "–");
  setText("peer-bytes", formatBytes(statistics.peerBytes));
  setText("origin-bytes", formatBytes(statistics.originBytes));
  setText("uploaded-bytes", formatBytes(statistics.uploadedBytes));
  setText("uploader-count", formatPeerCount(statistics.uploaderCount));
  setText("downloader-count", formatPeerCount(statistics.downloaderCount));
  setText("earned", `+${formatCredits(statistics.earned)}`);
  setText("spent", formatCredits(statistics.spent));
}

export function showBalance(balance: Balance): void {
  setText("cash", formatCredits(balance.cash));
  setText("allowance", formatCredits(balance.allowance + balance.promo));
  setText("escrow", formatCredits(balance.escrow));
  getElement("funding-hint", HTMLElement).hidden = balance.allowance + balance.promo + balance.escrow > 0;
}
