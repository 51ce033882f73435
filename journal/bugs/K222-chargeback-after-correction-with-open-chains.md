# K222: a corrected deposit that is then charged back leaves debt if chains are open

**Found by** a tester (a model), in plain use. Release 0.4.0 has it too.

**Symptom.** An account has two cash deposits of 40,000, and has paid 40,000 in chains that are still open. The second deposit is corrected and then charged back. When the chains close, the debt is 40,000. It is 0 if they close first.

**Cause.** The chargeback replays the history without its deposit, and has no record of what was in escrow at the correction. In the replay, the correction takes the other deposit, so the tokens become unpaid use.

**Fix.** The ledger [counts tokens at their chain's open](../decisions/tokens-count-at-the-open.md). The tokens then precede the correction in the replay too.

**Test.** `TestChargebackOfACorrectedDepositLeavesNoDebtWithOpenChains`.
