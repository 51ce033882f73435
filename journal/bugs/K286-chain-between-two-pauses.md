# K286: after a shortened window, a chain between two outages keeps its escrow for the old window

**Found by** a tester, which is a model, on real processes. The window fell from 24 hours to 10 s, and the brokers then paused twice for 4 s. The unredeemed chains from between the pauses stayed in escrow.

**Cause.** This is a cost of [K265](K265-rolled-back-disks-repeat-chain-ids.md). Chain numbers jump at each pause. The payee's shard closes an epoch with shorter windows number by number, and cannot tell a skipped number from an unredeemed chain, so it passes long runs without a redemption.

**Open.** Closing every number is what that fix first did, and it grew a broker by hundreds of MiB a minute. Telling the payee's shard of each jump would need a new settlement item, and was not built.
The fix of K265 stays, because that bug created credit, while this one delays a refund to the time that it had in 0.4.0.

**Test.** `TestChainBetweenTwoPausesIsRefundedByItsShorterWindow` is expected to fail, and requires the full refund at the seal.

## Ended in 0.6.0

From ledger version 5, a skip ends the epoch, so the chains of every epoch have consecutive numbers. The payer's shard announces their count with the epoch's end, and the payee's shard closes exactly those.
The upgrade ends the current epoch too, since it may contain a skip. An epoch without a count, which is one of version 4 or one whose announcement a restore has lost, is closed as before.

| Option | Verdict |
| --- | --- |
| Stop skipping, since [writer IDs](../decisions/writer-ids.md) identify the branch | A commitment has no writer ID, so after a rollback one number would again belong to two payers |
| Announce each skipped range | One lost announcement would make the payee's shard walk billions of numbers, so the guess would stay for every epoch |
| Seal a range without closing its chains one by one | Every first redemption and the restore would have to search the ranges |
| **Announce each epoch's count** | One item of 15 bytes for each epoch and pair of shards, and nothing on the path of a payment |

`TestChainBetweenTwoPausesIsRefundedByItsShorterWindow` and `TestUpgradeEndsAnEpochWithSkippedNumbers` assert the refund and the memory.
