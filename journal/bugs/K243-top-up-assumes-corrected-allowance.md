# K243: The chargeback of a top-up from 0.4 took allowance that was corrected before it

**Found by** `TestChargebacksAfterAnUpgradeTakeNoMoreThanTheDeposits`, in one of 125,000 seeded accounts.

**Symptom.** Under 0.4.0, a top-up was corrected, an adjustment added allowance, and a second top-up found that. After the upgrade, the chargebacks of both took the adjustment, or left debt.

**Cause.** The lists of version 3 have no common order. The first chargeback passed its deposit to the second top-up, and left the correction for that top-up's chargeback to deduct. That one looks only at later corrections.

**Fix.** The first chargeback notes the amount with the correction. The chargeback of a later top-up deducts it from what it has assumed. Deducting it at once would be wrong if the correction follows the top-up.

**Test.** `TestTopUpAssumesNothingThatVersion3CorrectedBeforeIt`.
