# K274: Many chargebacks of one account with an open chain stalled its shard

**Found by** a tester, which is a model, on real processes. It came with [counting tokens at the open](../decisions/tokens-count-at-the-open.md), and was never released.

**Symptom.** An account had 1,000 disputable deposits and one open chain. Their chargebacks took 23 to 35 s, during which the shard's other accounts got 503 and 504. Each later redemption of that account took about 12 ms, so it could keep the shard down.

**Cause.** A timeline was bounded by its steps, but each of up to 256 chargebacks replays a billing history of up to 1,024 records. Every claim of a redemption replayed the timeline four times.

**Fix.** The chargebacks of a timeline replay at most 2,048 records in all. Beyond that, its chains move behind the oldest, as they do [beyond 256 operations](K255-long-timeline-uses-earnings-twice.md).
A redemption replays the timeline once for all its claims, and two of the four replays are skipped unless several classes are in escrow.

**Cost.** An account with a long history reaches the rule for a full timeline sooner: after 2 chargebacks with 1,024 records, or after 45 with 45.

**Measured** with the tester's script on a busy host, the chargebacks take 0.9 s, and no read of another account fails. The slowest read during the redemptions took 0.04 s.

**Second find.** Another tester (a model) had 10,000 deposits in escrow when they were charged back, which took 33 s. Each chargeback visited the lots of all earlier ones that waited for the refund.
It now stops at the first that it cannot collect, and only compares the numbers of the others. That left 7.7 s, with failed reads, so the limit fell from 4,096 records to 2,048,
and a chargeback skips two replays unless a correction precedes it. The request now takes 2.4 s, against 0.2 s in release 0.4.0. No read failed, and the slowest took 0.9 s.

**Tests.** `TestChargebackDoesNotVisitEarlierOnesThatWaitForEscrow` shows the second fix. `TestManyChargebacksWithAnOpenChainBoundTheWorkOfARedemption` checks both bounds and the amounts. Half of the histories of `TestSeededLongTimelinesKeepTheirRangesAndTakeEachDepositOnce` are near or beyond the new limit.
