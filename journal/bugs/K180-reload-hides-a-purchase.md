# K180: a page that ended just after a charge hid the purchase

A review by a model suggested it as the twin of K42, and a test in Chromium then showed it.

**How it showed.** A tab closed after the ledger's reply, while it saved the entitlement. Neither it nor the next page reported the purchase, so the viewer could repeat it.

**Cause.** The module cleared the pending spend before the page had reported the result. The same held for the spend of a closed tab, whose further connection also closed first, and for a result that arrived between two titles.

**Fix.** The module sets `KeepSpendResult`. The page acknowledges a success in the task in which it reports it, and only if an open title or the caller of `spend` has received it. The next spend waits for that save.

**Cost.** If a page crashes between its report and the save, the next page reports the same purchase again, and charges nothing.

**Test.** "a payment is reported by a later page ..." in `web/test/wallet.test.js`.
