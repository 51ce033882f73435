# K281: Refunded allowance does not return to the cash that a chargeback took for it

**Found by** a tester, which is a model, on real processes. Release 0.4.0 does the same.

**Symptom.** An account with earnings used a disputable allowance, whose chargeback took that much of the earnings. A restore then refunded the tokens as allowance, and a lowering took it. The account had paid no token, and lost earnings.
If the chargeback takes a cash deposit instead, the chargeback of that deposit charges the refunded tokens.

**Cause.** A refund returns to the class of its chain, and the restore measures the used earnings only in that class.

**Not fixed, and no fix was tried.** It needs both the settlement and a chargeback among the entries that follow the lost redemption. The refund would have to move credit between classes, which no event describes,
and the audit compares each class by itself. It was found too late to change and test those. The account's total is right after the restore.

**Test.** `TestRefundedAllowanceReturnsToTheEarningsThatAChargebackTookForIt` is expected to fail. `TestSeededRestoresKeepEachRangeAndTakeEachDepositOnce` sends no correction after such a refund.
