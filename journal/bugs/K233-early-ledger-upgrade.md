# K233: a broker with an empty disk raised the ledger version too early

**Found by** a tester (a model), on real processes.

**Symptom.** Three founders ran the new release, and an added broker still ran 0.4.0. When a broker started with an empty disk, all shards moved to version 4. The old broker exited, and some shards stopped until it was upgraded.

**Cause.** An empty disk lists the founders as the members until it has heard from the cluster. The broker asked only those for their versions, and the others took its word.

**Fix.** Only the leader of shard 0, which has the list of members, draws that conclusion. The others learn it from that leader, or from a shard that has the version.

**Cost.** The upgrade of the ledger waits for shard 0, and for up to a second more.

**Test.** `TestOnlyTheLeaderOfTheMembersDecidesTheSupportedVersion` fails without the fix. The tester's script passes.
Its second case adds a broker 5 in place of the empty disk. It was ported to add that broker with the new binary, since the command of 0.4.0 is now refused ([K196](K196-admin-api-accepts-used-id.md)). With the same checks it passes: all 8 shards serve, and stay at version 3.
