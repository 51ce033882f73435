import type { Balance, Statistics } from "../src/index.js";

/** Returns the page's element with the given ID and class. */
export function getElement<Type extends Element>(id: string, type: new () => Type): Type {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`the page has no ${type.name} with ID ${id}`);
  return element;
}

/** Writes only a change, so that a screen reader does not repeat a status. */
export function setText(id: string, text: string): void {
  const element = getElement(id, Element);
  if (element.textContent !== text) element.textContent = text;
}

export function setVisible(id: string, isVisible: boolean): void {
  getElement(id, HTMLElement).hidden = !isVisible;
}

/** Formats micro-credits as credits, exactly and with at least two decimals. */
export function formatCredits(microCredits: number): string {
  return (microCredits / 1e6).toFixed(6).replace(/0{1,4}$/, "");
}

/** Returns `text` as one argument of a POSIX shell's command. */
export function quoteArgument(text: string): string {
  return /^[\w@+.:/-]+$/.test(text) ? text : `'${text.replace(/'/g, "'\\''")}'`;
}

function formatBytes(byteCount: number): string {
  return `${(byteCount / 1e6).toFixed(1)} MB`;
}

export function formatPeerCount(count: number): string {
  return count === 1 ? "1 peer" : `${count} peers`;
}

export function showStatistics(statistics: Statistics): void {
  const totalBytes = statistics.peerBytes + statistics.originBytes;
  setText("peer-share", totalBytes > 0 ? `${Math.round((100 * statistics.peerBytes) / totalBytes)}%` : "–");
  setText("peer-bytes", formatBytes(statistics.peerBytes));
  setText("origin-bytes", formatBytes(statistics.originBytes));
  setText("uploaded-bytes", formatBytes(statistics.uploadedBytes));
  setText("uploader-count", formatPeerCount(statistics.uploaderCount));
  setText("downloader-count", formatPeerCount(statistics.downloaderCount));
  setText("earned", `+${formatCredits(statistics.earned)}`);
  setText("spent", formatCredits(statistics.spent));
  setVisible("earned-hint", statistics.earned > 0);
  setText("lost", formatCredits(statistics.lost));
  setVisible("lost-row", statistics.lost > 0);
}

export function showBalance(balance: Balance): void {
  for (const name of ["cash", "allowance", "promo", "escrow", "debt"] as const) {
    setText(name, formatCredits(balance[name]));
  }
  setVisible("promo-row", balance.promo > 0);
  setVisible("debt-row", balance.debt > 0);
  setVisible("funding-hint", balance.allowance + balance.promo + balance.escrow === 0);
}
