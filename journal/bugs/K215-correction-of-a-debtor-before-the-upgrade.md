# K215: A chargeback takes what release 0.4.0 corrected during a debt

**Found by** a tester, which is a model, on real processes.

**Symptom.** Under 0.4.0, a deposit in escrow was charged back, and a second deposit was corrected before the refund. The chargeback of the second, after the upgrade, took it again and left debt. Release 0.4.0 does the same.

**Cause.** Version 3 counted the charged-back escrow among the deposits that the correction had left, so the correction seems to concern other credit.

**No exact fix exists.** Deposit 800, 1,200 and 400, charge the second back, correct 400, and use 800. If the use comes first and the 1,200 are in escrow at the correction, the chargeback of the 400 should take 0. If the use comes
last, it should take 400. Two accounts can exchange these histories without changing the state of version 3.

**Fix.** The ledger errs in the account's favour. It spares the used part of such a deposit up to what was corrected before the upgrade, and reports it as `shortfall`. That needs another
disputable deposit of the account, which also limits the amount, and a shard that has had debt. An unused part is still taken in full.

**Cost, and what remains.** The second history now takes too little, which release 0.4.0 did not. About 2% of the model's seeds have such an account, so the model [excuses](K93-loosened-fault-tests.md) that shortfall under the same conditions.

Without that excuse, the model fails within 150 seeds, so it stays. One seed of 600 also showed that it was narrower than the manual's rule: release 0.3 stored no order of deposits and corrections, so the ledger counts
each of its corrections as later than each of its deposits. The model now does so too. It still excuses only a shortfall that the chargeback has reported.

**Tests.** `TestChargebackTakesNothingThatVersion3CorrectedInDebt`. `TestChargebackAfterACorrectionAtVersion3IsExactWithAndWithoutDebt` compares the hashes of the two states, and is expected to fail.

**Ended in 0.6.0.** Billing can [state the total](../decisions/billing-states-the-total.md) that the ledger reports as doubtful.
`TestStatedTotalAfterACorrectionAtVersion3IsExactWithAndWithoutDebt` asserts the exact amount for both histories.
