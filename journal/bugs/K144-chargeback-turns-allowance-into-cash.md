# K144: A chargeback of cash in escrow took the allowance and left the cash

**Found by** a tester, which is a model, in plain use.

**Symptom.** Unused cash in escrow was charged back. The chargeback took the month's allowance, and the refund returned the cash, which then lowered the bill.

**Cause.** Only allowance in escrow was deferred. For cash, the chargeback went on to the next class at once.

**First attempt.** Cash in escrow was `pending` only if the account had allowance. Any other account still got debt at once, as the manual of 0.4.0 says. An allowance that
arrived before the refund repaid that debt, and the refund was then cash.

**Fix.** Cash in escrow is always `pending`, and only its redeemed part is taken from other credit. Keeping the debt, but sparing the allowance, would have kept a paying subscriber from opening chains until the seal.

**Cost.** The result has such cash in `pending` and not in `amount`. The changelog gives that upgrade step.

The history checker assumed that a chargeback takes all at once, and failed. It now requires a constant sum of `amount` and `pending`, and allows a balance to exceed
the model's by a part of the chargebacks that only falls and never exceeds the escrow. From a balance without escrow on, it is as exact as before.
The reported `pending` is no bound, because the reply may come from the broker's own retry.

**Across classes.** A tester of this fix, which is a model, showed the same exchange across classes. If the deposit is spent and the other class is in escrow, the chargeback records debt, which a deposit of
either class repays before the refund. The ledger now [counts tokens at their chain's open](../decisions/tokens-count-at-the-open.md), and a chargeback waits for the escrow of both classes.
See `TestChargebackOfAllowanceExchangesNoLaterTopUpForCashInEscrow`.

**Tests.** `TestChargebackOfCashInEscrowTakesAllowanceOnlyForRedeemedTokens` and `TestAllowanceAfterAChargebackOfEscrowedCashStaysAllowance`.

A reviewer (a model) showed that the checker then accepted a stale read after a chargeback with nothing pending. Each reply's `pending` now bounds all later reads.
