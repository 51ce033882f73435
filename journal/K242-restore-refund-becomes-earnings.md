# K242: A restore's refund of deposits counted as earnings

**Found by** a model, as a lead from reading the code. A unit test confirmed it.

**Symptom.** If the payee's shard has lost a redemption that the payer's shard has settled, a restore refunds it. For a payer that had ever earned, or had used promo, the refund was earnings even if deposits had paid. It could pay an invoice, and a correction missed it.

**Cause.** The settlement had lowered the counter of deposits, and the refund raised only the balance.

**Fix.** An account uses its earnings last. The refund therefore first replaces the earnings that were used since just before the settlement, and the rest is a deposit. Calling all of it a deposit would let a correction take earnings.
The part of a gift returns without its expiry, as before.

**Failed attempt.** The first fix measured new earnings by the account's `earned`, which sums both classes. A tester, which is a model, showed on real processes that promo earned after the settlement then turned
a refund of cash into earnings. The restore now tracks such a payer's income in each class.

Another tester (a model) had two chains of one payer refunded. The first refund lowered the use from which the second was measured, so the second became a deposit. The refunds now go from the latest to the earliest.

**Tests.** `TestRefundOfARestoreReturnsToTheDepositsOrEarningsThatPaid`, and `TestRefundsOfTwoChainsReturnToTheEarningsThatPaid`, which failed before that change. Both testers' scripts pass.

**What remains.** A third tester (a model) had a later chain, funded by earnings, open at the restore. Its tokens are not yet known, so the refund becomes a deposit, and the chain then uses earnings.
No fix has been tried. The refund would have to enter the timeline before that chain. `TestRefundOfARestoreTurnsNoEarningsOfAnOpenChainIntoDeposits` is expected to fail.
