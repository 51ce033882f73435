// The purchase buttons. Each buys exactly what its label shows, from the quote that set the label.
import { ChunkpayError, type Order, type Quote, type SpendStatus } from "../src/index.js";
import type { Playback } from "./playback.js";
import { formatCredits, getElement, setText } from "./view.js";

/** How long the buttons ignore clicks after a purchase or a changed offer. It exceeds a double click and a reaction time. */
const LOCK_MS = 2000;

const PURCHASE_NOTICE = "A purchase has just been made for this account.";
/** The operator may have granted it for free. */
const PREMIUM_NOTICE = "Premium time has just been added to this account.";

const REFUSALS: Partial<Record<string, string>> = {
  insufficient_funds: "Not enough cash. Upload to earn more.",
  bill_limit: "Billing allows no further reduction of that size in this period.",
  price_changed: "The price has changed. The button shows the new one.",
  already_purchased: "Another tab or device has just made this purchase.",
  in_debt: "Purchases wait until the debt is repaid.",
  frozen: "This account is frozen. Contact support.",
  unavailable: "The payment did not reach the service. Try again.",
};

function formatTime(timeMs: number): string {
  const isToday = new Date(timeMs).toDateString() === new Date().toDateString();
  return new Date(timeMs).toLocaleString([], { dateStyle: isToday ? undefined : "medium", timeStyle: "short" });
}

function computeBillRemainder({ billAmount, billSpent }: Quote): number {
  return Math.max(billAmount - billSpent, 0);
}

function describeRefusal({ purpose, amount, error }: SpendStatus, quote: Quote | undefined): string {
  // The ledger checks the cash first, but more cash does not help with an amount that billing does not allow.
  const exceedsBillLimit = purpose === "bill" && quote !== undefined && amount > computeBillRemainder(quote);
  const code = error?.code === "insufficient_funds" && exceedsBillLimit ? "bill_limit" : error?.code;
  return REFUSALS[code ?? ""] ?? "The purchase failed.";
}

function describeSpend(status: SpendStatus, quote: Quote | undefined): string {
  const { purpose, amount, state } = status;
  const payment = `${formatCredits(amount)} for ${purpose === "quality" ? "premium quality" : "your bill"}`;
  switch (state) {
    case "pending":
      return `Paying ${payment}. It is charged at most once, and this page reports the result, also after a reload.`;
    case "completed":
      return purpose === "quality" ? `You paid ${payment}.` : `Your bill is ${formatCredits(amount)} lower.`;
    case "refused":
      return `${describeRefusal(status, quote)} Nothing was charged.`;
    case "unknown":
      return `The payment of ${payment} was interrupted. The figures above show whether it was made.`;
  }
}

function showOutcome(text: string): void {
  setText("purchase", text);
  getElement("purchase", Element).scrollIntoView({ block: "nearest" });
}

export class PurchasePanel {
  readonly #playback: Playback;
  readonly #requestQuote: () => void;
  readonly #qualityButton = getElement("buy-quality", HTMLButtonElement);
  readonly #billButton = getElement("pay-bill", HTMLButtonElement);
  readonly #billInput = getElement("bill-amount", HTMLInputElement);
  #quote: Quote | undefined;
  #isLedgerAvailable = false;
  #isSpending = false;
  #lockTimer: number | undefined;

  /** The owner answers `requestQuote` with a call of `showQuote`. */
  constructor(playback: Playback, requestQuote: () => void) {
    this.#playback = playback;
    this.#requestQuote = requestQuote;
    this.#qualityButton.onclick = () => void this.#buy("quality", this.#quote?.qualityPrice ?? 0);
    getElement("bill-form", HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      // The field has the type text, because a number field drops a decimal comma in some locales.
      void this.#buy("bill", Math.round(Number(this.#billInput.value.replace(",", ".")) * 1e6));
    };
    this.#billInput.oninvalid = () => showOutcome("Enter an amount such as 0.25 or 0,25. Nothing was charged.");
    for (const element of [this.#qualityButton, this.#billButton, this.#billInput]) {
      // The focus stays after a purchase, so an Enter key that is held down would make the next one.
      element.onkeydown = (event) => !(event.repeat && event.key === "Enter");
    }
    playback.on("spend", (status) => this.#showSpend(status));
  }

  showQuote(quote: Quote): void {
    if (this.#quote) this.#handleOfferChange(this.#quote, quote);
    this.#quote = quote;
    setText("quality-offer", quote.entitlement ? "Add 1 hour of premium" : "Premium for 1 hour");
    setText("quality-price", formatCredits(quote.qualityPrice));
    setText("premium", quote.entitlement ? `Premium lasts until ${formatTime(quote.qualityExpiresAtMs)}.` : "");
    const remaining = computeBillRemainder(quote);
    const paid = quote.billSpent > 0 ? `You have lowered this bill by ${formatCredits(quote.billSpent)}. ` : "";
    const limit = remaining > 0 ? `up to ${formatCredits(remaining)}${paid && " more"}` : "no further reduction";
    setText("bill-hint", `${paid}Billing allows ${limit} in this period.`);
    this.#updateButtons();
  }

  setLedgerAvailable(isAvailable: boolean): void {
    this.#isLedgerAvailable = isAvailable;
    this.#updateButtons();
  }

  /** A click that follows a change closely was meant for the previous offer. */
  #handleOfferChange(previous: Quote, quote: Quote): void {
    const isBillPaid = quote.billSpent > previous.billSpent;
    const isPurchased = isBillPaid || quote.qualityExpiresAtMs > previous.qualityExpiresAtMs;
    if (isPurchased && !this.#isSpending && this.#lockTimer === undefined)
      setText("purchase", isBillPaid ? PURCHASE_NOTICE : PREMIUM_NOTICE);
    if (isPurchased || quote.qualityPrice !== previous.qualityPrice || quote.billPeriod !== previous.billPeriod)
      this.#lockButtons();
  }

  async #buy(purpose: Order["purpose"], amount: number): Promise<void> {
    const quote = this.#quote;
    if (!quote || !this.#isReady) return;
    this.#isSpending = true;
    this.#updateButtons();
    // Recent earnings may complete the amount. If they cannot be redeemed, the spend reports the consequence.
    if (quote.balance.cash < amount) {
      showOutcome("Collecting your recent earnings. The payment has not started yet.");
      await this.#playback.chunkpay.redeem().catch(() => undefined);
    }
    // The event `spend` reports every outcome, and a timeout leaves the spend pending.
    const isTimeout = (error: unknown) => error instanceof ChunkpayError && error.code === "timeout";
    let isPending = await this.#playback.chunkpay.spend(purpose, amount, quote).then(() => false, isTimeout);
    while (isPending) isPending = await this.#playback.chunkpay.resumeSpend().then(() => false, isTimeout);
  }

  #showSpend(status: SpendStatus): void {
    showOutcome(describeSpend(status, this.#quote));
    this.#isSpending = status.state === "pending";
    if (!this.#isSpending) {
      this.#lockButtons();
      this.#requestQuote();
    }
    this.#updateButtons();
  }

  #lockButtons(): void {
    clearTimeout(this.#lockTimer);
    this.#lockTimer = setTimeout(() => {
      this.#lockTimer = undefined;
      this.#updateButtons();
    }, LOCK_MS);
  }

  get #isReady(): boolean {
    return this.#quote !== undefined && this.#isLedgerAvailable && !this.#isSpending && this.#lockTimer === undefined;
  }

  #updateButtons(): void {
    for (const button of [this.#qualityButton, this.#billButton]) {
      // A disabled button loses the keyboard's focus, so the one that has it is only marked, and ignores its clicks.
      button.disabled = !this.#isReady && !button.matches(":focus-visible");
      button.setAttribute("aria-disabled", String(!this.#isReady));
    }
  }
}
