# K242: A restore's refund of deposits counted as earnings

Replaced by [A restore changes no account](../decisions/restore-changes-no-account.md).

**Found by** a model, as a lead from reading the code. A unit test confirmed it.

**Symptom.** If the payee's shard has lost a redemption that the payer's shard has settled, a restore refunds it. For a payer that had ever earned, or had used promo, the refund was earnings even if deposits had paid. It could pay an invoice, and a correction missed it.

**Cause.** The settlement had lowered the counter of deposits, and the refund raised only the balance.

**Fix.** An account uses its earnings last. The refund therefore first replaces the earnings that were used since just before the settlement, and the rest is a deposit. Calling all of it a deposit would let a correction take earnings.
The part of a gift returns without its expiry, as before.

**Failed attempt.** The first fix measured new earnings by the account's `earned`, which sums both classes. A tester, which is a model, showed on real processes that promo earned after the settlement then turned
a refund of cash into earnings. The restore now tracks such a payer's income in each class.

Another tester (a model) had two chains of one payer refunded. The first refund lowered the use from which the second was measured, so the second became a deposit. The refunds now go from the latest to the earliest.

**Tests.** `TestRefundOfARestoreReturnsToTheDepositsOrEarningsThatPaid`, and `TestRefundsOfTwoChainsReturnToTheEarningsThatPaid`, which failed before that change. Both testers' scripts pass.

## Open chains

**Symptom.** A third tester (a model) had a later chain, funded by earnings, open at the restore. Its tokens were not yet known, so the refund became a deposit, and the chain then used earnings.

**Fix.** The refund is a step of the timeline that carries the earnings which the account would have without any use since. Each replay raises the earnings to that level, and the rest is a deposit.

That alone would count the tokens of an earlier chain as later use, and so turn a deposit into earnings. If such a chain is still open, the timeline has the refunded use itself, and the restore removes it there.
Otherwise it measures the used earnings at the chain's open, and no longer at its settlement. A seeded comparison had shown that two chains which settle in reverse order need that too.

**Another find.** The same tests showed that a debt took the part which had returned to the earnings, and left the rest as a deposit. The refund now repays the debt first.

**Failed attempt.** Removing the use in every timeline left a wrong total in 2 of 70,000 histories. A chargeback would then have spared allowance that a later top-up had already replaced.
With a waiting chargeback and a later level, the refund is therefore measured from its settlement, as before.

**A lead that is no bug.** A fuzzer reported corrections that kept their shortfall although a restore had refunded the tokens. They had answered with nothing pending, so taking more would break that answer.
The refund is a deposit, which another correction takes. The manual now says so, and `TestCorrectionThatHasEndedKeepsItsShortfallAfterARestore` shows it.

**Tests.** `TestRefundOfARestoreTurnsNoEarningsOfAnOpenChainIntoDeposits` and `TestRefundOfARestoreRepaysDebtBeforeItReturnsEarnings` fail without their fixes. `TestSeededRestoresRefundToTheDepositsAndEarningsOfTheOracle` compares
restores with a history in which the lost tokens were never redeemed. `TestSeededRestoresKeepEachRangeAndTakeEachDepositOnce` adds corrections and chargebacks, and passed 70,000 histories. The tester's script passes.
