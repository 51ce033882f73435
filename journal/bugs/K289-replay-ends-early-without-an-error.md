# K289: `events` ended early with status 0 if the retention overtook it

**Found by** a review by a model, and then reproduced on real processes. The fix of [K277](K277-superseded-snapshot-is-called-damaged.md) caused it.

**Symptom.** A full pipe blocked `events` in shard 0, while the retention deleted the entries and the snapshot that it had listed for shard 1. It printed no event of shard 1, and exited with 0.
The reader must run for longer than the retention, which is at least an hour; the reproduction set the files' dates back. The other readers of an archive share the replay.

**Cause.** A replay skips a snapshot that is missing and no longer listed. If no later one remained, it took that for the end of the archive.

**Fix.** A replay that has skipped such a snapshot, and cannot continue from another, fails and says to repeat the command. It has no other cost.

**Test.** `TestEventsFailIfTheRetentionDeletesEveryListedSnapshot` fails without the fix. On real processes, `events` now exits with 1.
