# K275: an override was accepted during an ordinary election

**Found by** a developer, which is a model, who traced a failure of `TestLateCopyOfAnOverrideStartsNoGeneration` on a busy host. The override that was to be refused met an election of three running brokers, and succeeded.

**Cause.** An override was refused only if the shard had a leader at that instant. `broker override` selects every shard without one. An operator who stops the brokers whose disks are lost, and overrides at once,
could so include a shard that has a majority of intact disks, and lose its acknowledged writes needlessly.

**Fix.** While a majority of a shard's voters takes part in elections, the override waits up to 8 s for a leader, and is then refused as before. It is not refused outright, since such a majority can be stuck, for example on full disks.
A shard that has lost its majority causes no wait.

**Test.** `TestOverrideIsRefusedDuringAnElection` kills the leader of real brokers, and sends 60 overrides within 0.9 s. Without the fix, about ten of them succeeded in each of three runs.

**After a reboot.** A tester of the fix, which is a model, rebooted all brokers, and sent an override as the first request. It was accepted in 5 of 5 runs, since no `recovering` replica counted.
Such a replica now counts if every replica is reachable, because their replies end its recovery. `TestOverrideWaitsForRebootedReplicasThatCanRecover` fails without that, and the tester's script passes.
