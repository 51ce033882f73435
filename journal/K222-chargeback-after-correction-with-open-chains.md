# K222: a corrected deposit that is then charged back leaves debt if chains are open

**Found by** a tester (a model), in plain use. Release 0.4.0 has it too. **It is not fixed.**

**Symptom.** An account has two cash deposits of 40,000, and has paid 40,000 in chains that are still open. The second deposit is corrected and then charged back. When the chains close, the debt is 40,000. It is 0 if they close first.

**Cause.** The chargeback replays the history without its deposit, and has no record of what was in escrow at the correction. In the replay, the correction takes the other deposit, so the tokens become unpaid use.

**Why it is open.** It was found too late for a tested fix. It needs the escrow at each correction, as the rest of [K185](K185-correction-takes-later-deposit.md) does.

**Test.** `TestChargebackOfACorrectedDepositLeavesNoDebtWithOpenChains` is expected to fail.
