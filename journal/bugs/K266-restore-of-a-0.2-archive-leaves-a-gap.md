# K266: the restore of an archive of 0.2.0 left a false gap, and a second one repeated events

**Found by** a tester, which is a model, on real processes.

**Symptom.** After the restore of an archive that `backup --follow` of 0.2.0 had written last, `reconcile` always failed with a gap of 3 s in which nothing was missing. After a second restore, `events` printed every deposit between the two again.

**Cause.** The archive's first segment starts where the summaries of 0.2.0 end. The archive closed it at its last entry, and the restored brokers one entry later, at the start of the generation. `history.Merge` looked for a common boundary only
among the ends of the older segments, missed the common start, and dropped the brokers' segment. The next restore then took that generation for an abandoned one.

**Fix.** The start of an older segment counts as a boundary too. That also covers a segment that follows a gap. It has no cost.

**Test.** `TestMergeFindsACommonStartOfBothLists` fails without the fix. The tester's script passes.
