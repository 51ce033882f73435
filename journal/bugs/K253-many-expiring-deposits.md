# K253: Many expiring deposits of one account stalled its shard

**Found by** a tester, which is a model, as a lead.

**Symptom.** 10,000 expiring deposits of one account stalled its shard for 4 s.

**Cause.** Each deposit and each expiry visited all of the account's lots. With open chains, each expiry would also have replayed the account's [timeline](../decisions/tokens-count-at-the-open.md).

**Fix.** At version 4, an expiry takes its own lot, which is the first of the list, and a timeline is replayed once for all expiries of an operation. A deposit only looks for its position in the list.

**Measured** on a busy host, those 10,000 expire in 5 ms. Depositing them still takes 0.4 s in all, because that search is linear in the account's unexpired deposits.

The search stays. Starting it at the account's last deposit would only help if the dates rise, and any order needs an index of the lots. No amount depends on it.

**Tests.** `TestExpiriesBeyondTheLimitOfATimelineLeaveItsChainFunded` checks the amounts of such an operation. `TestManyExpiriesOfAnAccountReplayItsTimelineOnce` bounds its allocations at 8 KB for each gift, and a replay for each
expiry needs 164 KB. `TestCostOfAnExpiringDepositIsIndependentOfTheAccountsGifts` shows the linear search, and is expected to fail.

**Ended in 0.6.0.** A search leaves an anchor at every 32nd lot that it passes, and later searches start from the nearest one. The anchors are derived data, so no format or version changes.
In three alternating runs of `BenchmarkExpiringDepositsOfOneAccount` on a busy host, 10,000 deposits with dates in random order took 269, 347 and 337 ms before, and 43, 67 and 75 ms after.
The test above now asserts the cost, and `TestAnchorsChangeNoState` compares a replica without anchors. While a correction or an expiry waits for an open chain, a deposit still replays the timeline, which copies the account's expiring deposits.
