# K258: In a long timeline, a chargeback can take later earnings in place of allowance

**Found by** a tester, which is a model, as a lead from reading the code. A unit test confirmed it.

**Symptom.** A chargeback waits for open chains, and the account uses cash that the chargeback turns out to take. Allowance should pay for that use. After 128 operations during one chain, later earnings pay instead. The total is right.

**Cause.** The order of a use and later earnings needs a step of the [timeline](tokens-count-at-the-open.md), and the ledger adds such steps only to a timeline that is less than half full.

**Not fixed.** Viewers cause those steps. Without the limit, they could fill a timeline, which ends a pending correction early and loses its amount. No other fix was attempted.

**Test.** `TestChargebackTakesAllowanceBeforeLaterEarningsInALongTimeline` is expected to fail.
