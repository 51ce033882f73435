# K257: disks that an override had given up acknowledged a deposit, which was then lost

**Found by** a tester, which is a model, from the code. It showed with real processes: two brokers of three were killed, and the third was overridden and then paused. The two started again on their disks, and acknowledged a deposit.
When the third resumed, they were rebuilt from it, and the balance was 0. Without the pause, nothing was lost.

## Cause

Only the overridden broker knew the new epoch. The others are a majority of the old one, until they hear from it.

## Fix

`broker override` records each shard's new generation in the table `[override]`, once that shard's override has succeeded. `override_generation` cannot serve for this: it is one number for the cluster, and is written before the request.
A leader sends the generation of each claim to the routers, and a claim below the recorded one counts for nobody who knows of the override:

- A broker with the new file does not serve such a shard, and `status` says why.
- A gateway reads the table again each second, and ignores the claim.
- The admin client sends the table in the header `Chunkpay-Override`, and an admin token has it as a claim. The broker's router ignores such claims for as long as the request runs.
  One check at the start of the request would not do, because the disks can elect their leader while the request waits.

The table names the restore under which it was written, and is ignored under another. An override within a restore that is later abandoned would otherwise stop the earlier disks.

| Option | Verdict |
| --- | --- |
| A new identity of the cluster, as after a restore | An override concerns single shards, and their brokers keep running |
| A broker stops the shard for good once a caller has named the override | One header from a support token, or one outdated file, could stop the ledger |
| A gateway remembers the highest generation that it has seen | It cannot tell these disks from those of an abandoned restore, which it must follow |

**Cost.** Two bytes for each shard in a leadership packet, and one more table that release 0.4 refuses. An operator who loses the overridden disk too, and returns to the earlier ones, must delete the table and issue new tokens. The refusals say so.

## Reads without the router

A tester of the fix showed that such disks still answered `statement` without an acknowledged deposit, and fed the backup. Those reads go to the replica, not through the router.
A broker with the new file now refuses every linearizable read of such a replica, and the feed compares the replica's generation with the file, the header and the token. The two tests with real processes below fail without that, and the tester's script passes.

Where only the caller knows of the override, the router's check is repeated after a read, since the disks can elect their leader while it waits. That check has no test of its own, and misses a read that ends before the new leader's claim reaches the router.

The tester also showed that such disks undid a freeze at a gateway with the new file, whose lists of frozen accounts come from the tracker of any broker. The gateway now ignores a list of a generation below the recorded one.
`TestDisksThatAnOverrideGaveUpUndoNoFreeze` fails without that, and the tester's script passes.

## What no fix can reach

A caller with an earlier token or file is still served by hosts with the earlier file. Compare two runs in which the two brokers restart while the third is silent. In the first nobody has overridden, and the promise that a majority serves
requires the deposit to be acknowledged. In the second the override took place while they were down. Their disks, their files and all their messages are the same in both, so they act the same. [K70](K70-disk-from-before-a-restore.md) has that limit for a restore.

A leader of release 0.4 reports no generation, and cannot be changed. Routers accept it, because it may as well be a rebuilt replica during an upgrade.
Overrides that were made through the API are not in the table. A tester of the fix showed that an interrupted command left none either. Its repeat now records the generations of the shards that serve, as
`TestRepeatedOverrideRecordsAnInterruptedOne` shows. To record them before the request would stop a shard whose override then fails.

## Tests

With real processes, `TestDisksThatAnOverrideGaveUpAcknowledgeNoDeposit` has hosts with the new file, and the return to those disks. `TestDisksThatAnOverrideGaveUpServeNoCallerThatKnowsIt` has a client's file, a token and a running gateway.
Both fail without the fix. `TestLaterClaimOfAGivenUpDiskGetsNoRequest`, `TestRequiredGenerationsHoldUntilTheirRelease` and `TestOverridesCountOnlyUnderTheRestoreOfTheBroker` cover the parts.
`TestDisksThatAnOverrideGaveUpTakeNoDepositWithAnEarlierToken` is expected to fail.

## Ended in 0.6.0

The override no longer exists; see [One way to discard history](../decisions/one-way-to-discard-history.md). A recovery gives the cluster a new identity, and the restored brokers accept only tokens that the earlier disks refuse.
`TestReturningMajorityAcknowledgesNoWriteOfARecoveredCaller` shows it. A caller that has never reached the restored ledger can still be served by those disks, which is [K70](K70-disk-from-before-a-restore.md).
