# K253: Many expiring deposits of one account stalled its shard

**Found by** a tester, which is a model, as a lead.

**Symptom.** 10,000 expiring deposits of one account stalled its shard for 4 s.

**Cause.** Each deposit and each expiry visited all of the account's lots. With open chains, each expiry would also have replayed the account's [timeline](../decisions/tokens-count-at-the-open.md).

**Fix.** At version 4, an expiry takes its own lot, which is the first of the list, and a timeline is replayed once for all expiries of an operation. A deposit only looks for its position in the list.

**Measured** on a busy host, those 10,000 expire in 5 ms. Depositing them still takes 0.4 s in all, because that search is linear in the account's unexpired deposits.

The search stays. Starting it at the account's last deposit would only help if the dates rise, and any order needs an index of the lots. No amount depends on it.

**Tests.** `TestExpiriesBeyondTheLimitOfATimelineLeaveItsChainFunded` checks the amounts of such an operation. `TestManyExpiriesOfAnAccountReplayItsTimelineOnce` bounds its allocations at 8 KB for each gift, and a replay for each
expiry needs 164 KB. `TestCostOfAnExpiringDepositIsIndependentOfTheAccountsGifts` shows the linear search, and is expected to fail.
