# K281: Refunded allowance does not return to the cash that a chargeback took for it

**Found by** a tester, which is a model, on real processes. Release 0.4.0 does the same.

**Symptom.** An account with earnings used a disputable allowance, whose chargeback took that much of the earnings. A restore then refunded the tokens as allowance, and a lowering took it. The account had paid no token, and lost earnings.
If the chargeback takes a cash deposit instead, the chargeback of that deposit charges the refunded tokens.

**Cause.** A refund returns to the class of its chain, and the restore measures the used earnings only in that class.

**Fix.** While a restore applies the entries that follow a lost redemption, it sums what each class of the payer pays for chargebacks of the other class, and for debt. The refund pays in place of the other class, up to that sum.
That class gets its credit back as from a refund of its own, so earnings return as earnings. The totals move the amount between the classes, and the statement has two `charged_back` items that cancel.
Only a restore runs this, so no log entry and no format changes.

**Failed attempts.** A throwaway comparison ran 20,000 seeded histories, most with both classes, on the code before and after. It checked that no deposit is taken twice, or that the balance is that of a history without the lost tokens.
The second check is stricter than the manual, because a top-up keeps its amount. The old code failed 2,034.

| Attempt | Histories that fail | Of those, histories that the old code passed |
| --- | --- | --- |
| Transfer for every payer | 647 | 83 |
| Also leave the refund to any debt first, and deduct what a chargeback of the paying class has found missing | 597 | 38 |
| Also count debt that the own class has repaid, and transfer nothing for a payer with a timeline or with refunds in both classes | 1,645 | 0 |

The last one is the fix, because the others took deposits twice in histories that had been right.

**What remains.** The refund stays in its class for those two kinds of payer. An open chain keeps a timeline after a chargeback, and its tokens decide which class pays in the end.

**Tests.** `TestRefundedAllowanceReturnsToTheEarningsThatAChargebackTookForIt` and `TestRefundReturnsToTheOtherClassAsFarAsThatHasPaid` fail without the fix, and the tester's scripts for both directions pass.
`TestRefundsOfBothClassesReturnToTheEarningsThatAChargebackTook` and `TestRefundBesideAnOpenChainReturnsToTheEarningsThatAChargebackTook` are expected to fail.
`TestSeededRestoresKeepEachRangeAndTakeEachDepositOnce` omits its last correction only for those payers.
