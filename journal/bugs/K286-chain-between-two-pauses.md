# K286: after a shortened window, a chain between two outages keeps its escrow for the old window

**Found by** a tester, which is a model, on real processes. The window fell from 24 hours to 10 s, and the brokers then paused twice for 4 s. The unredeemed chains from between the pauses stayed in escrow.

**Cause.** This is a cost of [K265](K265-rolled-back-disks-repeat-chain-ids.md). Chain numbers jump at each pause. The payee's shard closes an epoch with shorter windows number by number, and cannot tell a skipped number from an unredeemed chain, so it passes long runs without a redemption.

**Open.** Closing every number is what that fix first did, and it grew a broker by hundreds of MiB a minute. Telling the payee's shard of each jump would need a new settlement item, and was not built.
The fix of K265 stays, because that bug created credit, while this one delays a refund to the time that it had in 0.4.0.

**Test.** `TestChainBetweenTwoPausesIsRefundedByItsShorterWindow` is expected to fail, and requires the full refund at the seal.
