# K167: Each outage of one shard delayed every later retirement of a key

**Found by** a tester, which is a model, who examined the fix of [K5](K5-early-retirement-of-a-key.md). No release had it.

**Symptom.** One shard was down for 45 s, long before a rotation. `--retire-key` was then refused although every chain of the key was sealed.

**Cause.** One deadline, the maximum of all shards, was compared with the serving time of each, and an outage lowers that of one shard for good.

**Fix.** The settings hold one deadline for each shard.

**Cost.** About 9 bytes for each shard and each replaced key that is still published.

**Test.** `TestRetirementComparesEachShardWithItsOwnDeadline`.
