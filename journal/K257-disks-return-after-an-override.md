# K257: disks that an override had given up acknowledged a deposit, which was then lost

**Found by** a tester, which is a model, from the code. It showed with real processes: two brokers of three were killed, and the third was overridden and then paused. The two started again on their disks, and acknowledged a deposit.
When the third resumed, they were rebuilt from it, and the balance was 0. Without the pause, nothing was lost.

**Cause.** Only the overridden broker knows the new epoch. The others are a majority of the old one, until they hear from it.

**Why it is open.** No broker can prevent it for every caller. Compare two runs in which the two brokers restart while the third is silent. In the first nobody has overridden, and the promise that a majority serves
requires the deposit to be acknowledged. In the second the override took place while they were down. Their disks and all their messages are the same in both, so they act the same. [K70](K70-disk-from-before-a-restore.md) has that limit for a restore.

A caller that knows of the override could be refused, as it is after a restore. That was not attempted: `chunkpay.toml` records one generation for the cluster, and not the shards that have started it, so each request would need the generation of its shard.
The manual has those brokers started only with empty disks.

**Test.** `TestDisksThatAnOverrideGaveUpAcknowledgeNoDeposit`, with real processes, is expected to fail.
