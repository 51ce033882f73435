# K144: A chargeback of cash in escrow took the allowance and left the cash

**Found by** a tester, which is a model, in plain use.

**Symptom.** Unused cash in escrow was charged back. The chargeback took the month's allowance, and the refund returned the cash, which then lowered the bill.

**Cause.** Only allowance in escrow was deferred. For cash, the chargeback went on to the next class at once.

**Fix.** If the account has any allowance, cash in escrow is `pending` too, and only its redeemed part is taken from other credit.

**What remains.** An account without allowance still gets debt at once, as the manual has always said and callers may expect. An allowance that arrives before the refund repays that debt, and the refund
is then cash. It pays no invoice, but it can lower the bill up to the bill amount. Deferring all cash would end this, at the price of that promise.

**Tests.** `TestChargebackOfCashInEscrowTakesAllowanceOnlyForRedeemedTokens`. `TestAllowanceAfterAChargebackOfEscrowedCashStaysAllowance` is expected to fail.
