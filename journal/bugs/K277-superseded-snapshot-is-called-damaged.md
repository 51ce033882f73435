# K277: `events` called a superseded snapshot damaged

**Found by** a tester, which is a model, on real processes.

**Symptom.** One of 746 runs of `events --after` beside `backup --follow` exited with 1, and called a snapshot damaged or missing. No event was lost.

**Cause.** The backup deletes the previous snapshot when it writes the next. A reader that had listed it before took that for damage. Only the audit's check of the files read the inventory again.

**Fix.** Every replay now does so when a snapshot is missing. If it is no longer listed, the replay starts from an earlier one. It has no other cost.

**Test.** `TestEventsIgnoreASnapshotThatTheBackupHasSuperseded` fails without the fix. The tester's script passes.
