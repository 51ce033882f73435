# K258: In a long timeline, a chargeback could take later earnings in place of allowance

**Found by** a tester, which is a model, as a lead from reading the code. A unit test confirmed it.

**Symptom.** A chargeback waits for open chains, and the account uses cash that the chargeback turns out to take. Allowance should pay for that use. After 128 operations during one chain, later earnings pay instead. The total is right.

**Cause.** The order of a use and later earnings needs a step of the [timeline](../decisions/tokens-count-at-the-open.md), and the ledger added such steps only to a timeline that was less than half full.

**Fix.** Viewers cause those steps, so they must not fill a timeline, which would end a pending correction early. They no longer count towards its 256 operations, and have their own bound.
A boundary matters only if the cash can be lower there than before its first segment and after its second. The others are merged away, so settled payments leave at most one between two operations, and each further one needs an open chain.

**Cost.** An account whose chargeback waits is refused further chains of cash, with `escrow_limit`, while 128 boundaries follow open chains. The alternative was a wrong class beyond some limit. A timeline can now have about 640 steps instead of 256.

**Tests.** `TestChargebackTakesAllowanceBeforeLaterEarningsInALongTimeline` failed before the fix. `TestSeededPaymentsDuringAChargebackMatchTheOracleInAShortTimeline` compares up to 300 payments with the oracle, and fails if every boundary is merged,
or if a merge counts open chains as used. `TestChainsBetweenEarningsAreLimitedDuringAChargeback` shows the refusal.
