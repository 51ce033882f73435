# K215: A chargeback takes what release 0.4.0 corrected during a debt

**Found by** a tester, which is a model, on real processes. **It is not fixed.**

**Symptom.** Under 0.4.0, a deposit in escrow was charged back, and a second deposit was corrected before the refund. The chargeback of the second, after the upgrade, took it again and left debt. Release 0.4.0 does the same.

**Cause.** Version 3 counted the charged-back escrow among the deposits that the correction had left, so the correction seems to concern other credit.

**Why it is open.** The stored correction does not say that the account was in debt. Distrusting that number would excuse every earlier deposit for any later correction, which was a bug of [K58](K58-chargeback-amounts.md).
No fix was built. An adjustment returns the amount.

**Test.** `TestChargebackTakesNothingThatVersion3CorrectedInDebt` is expected to fail.
