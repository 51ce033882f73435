# K244: a rebuilt replica stored an erased name again

**Found by** a tester (a model), on real processes. One broker of four was down during an erasure, and its replica was rebuilt on the fourth. All brokers confirmed the erasure, but the fourth's log held the name.

**Cause.** A broker that hosts no replica of a shard counts its erasures as purged. After a shard's first snapshot, the leader kept the whole log in memory for the silent follower, and sent it to the new replica.
Replaying it gave the count that was already purged, so no purge followed. After any later snapshot, a new replica gets a snapshot instead.

**Fix.** The leader drops the first entry with the first snapshot too. A follower that lags is unaffected: it has not counted the erasure, and purges after it has applied it.

**Test.** `TestEmptyReplicaCannotReplayTheLogBeforeAPurge` failed before the fix. The tester's script passes.
