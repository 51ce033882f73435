# K281: Refunded allowance does not return to the cash that a chargeback took for it

**Found by** a tester, which is a model, on real processes. Release 0.4.0 does the same.

**Symptom.** An account with earnings used a disputable allowance, whose chargeback took that much of the earnings. A restore then refunded the tokens as allowance, and a lowering took it. The account had paid no token, and lost earnings.
If the chargeback takes a cash deposit instead, the chargeback of that deposit charges the refunded tokens.

**Cause.** A refund returns to the class of its chain, and the restore measures the used earnings only in that class.

**Not fixed. A fix was made and reverted.** It worked as follows. While a restore applies the entries that follow a lost redemption, it sums what each class of the payer pays for chargebacks of the other class, and for debt. The refund pays in place of the other class, up to that sum.
That class gets its credit back as from a refund of its own, so earnings return as earnings. The totals move the amount between the classes, and the statement has two `charged_back` items that cancel.
Only a restore runs this, so no log entry and no format changes.

**Attempts.** A throwaway comparison ran 20,000 seeded histories, most with both classes, on the code before and after. It checked that no deposit is taken twice, or that the balance is that of a history without the lost tokens.
The second check is stricter than the manual, because a top-up keeps its amount. The old code failed 2,034.

| Attempt | Histories that fail | Of those, histories that the old code passed |
| --- | --- | --- |
| Transfer for every payer | 647 | 83 |
| Also leave the refund to any debt first, and deduct what a chargeback of the paying class has found missing | 597 | 38 |
| Also count debt that the own class has repaid, and transfer nothing for a payer with a timeline or with refunds in both classes | 1,645 | 0 |

The last one became the fix, because the others took deposits twice in histories that had been right.

**Why it was reverted.** Another tester, which is a model, showed two regressions on real processes, each in 2 of 2 runs.

- A refund of allowance became cash that the account never had, and paid a bill. Two pending chargebacks had each taken the other class, one before the settlement and one after it. The two cancel, but the restore saw only the second.
- `reconcile` took the two `charged_back` items for admin operations without an operator, and failed.

That tester also showed that the fix missed a payer whose chain was open at two chargebacks, although none was open at the restore.
A narrower fix would transfer nothing for a payer with a waiting chargeback or a timeline at any time from the settlement on, and would let `reconcile` tell the two items from a forged chargeback. It was not tried, for lack of time.

**What remains.** The refund stays in its class for every payer. The account's total is right after the restore.

**Tests.** The tests in `internal/ledger/reconcileclass_test.go` are expected to fail, apart from two cases that were right before the fix, and `TestRefundOfAllowanceBecomesNoCashAfterTwoPendingChargebacks`, which fails with the fix. `TestRefundAfterTwoPendingChargebacksReturnsToTheEarnings` is the second tester's case.
`TestSeededRestoresKeepEachRangeAndTakeEachDepositOnce` sends no correction of allowance after a chargeback and a refund. No unit test covers the regression in `reconcile`, because a restore no longer writes those items.

## Ended in 0.6.0

[A restore changes no account](../decisions/restore-changes-no-account.md), so no refund can reach the wrong class. The payer stays charged for the tokens that it has settled, and the difference is written off.
`TestRestoreKeepsWhatAChargebackTookFromTheOtherClass` has the cases of the expected failures, and `TestSeededHistoriesMatchTheOracleAcrossARestore` compares random histories with an oracle that knows of no restore.
