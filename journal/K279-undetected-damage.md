# K279: a running broker never noticed a damaged log or snapshot

**Found by** a tester, which is a model, on real processes. One bit flipped in the log of each of three running brokers, 20 s apart. `status` showed three voters throughout, which the fault model counts as rebuilt.
After a restart of all three, the shard of an acknowledged deposit had no leader.

**Cause.** Only a start read the log, and only a start or a transfer read a snapshot. In a quiet cluster, damage could so accumulate for months.

**Fix.** A broker reads both in rotation, at up to 2 MiB/s with a pause of 10 s between rounds. It has their content in memory, so it saves a damaged snapshot again, and copies its whole log to new segments.
Stopping the broker for a rebuild would have been simpler, but would lose a shard whose majority is damaged within one round, and every shard with one replica.
It does stop if its current segment is missing or has another marker: the directory may then hold a restored ledger, which a new segment would supersede.

**Limits.** No reader can notice damage before it reads, so a disk counts as damaged for up to a round. The reads go through the page cache, so they see a fault of the medium only once the kernel has dropped the page.

**Cost.** Those reads and their checksums, and a buffer of one segment, which is about 32 MiB. A repair delays the broker's writes while it copies the log.

**Tests.** `TestRunningNodesReplaceTheirDamagedFiles` fails without the fix. `TestRewrittenLogLoadsAfterDamageToAnySegment` and `TestLogIsNotRewrittenIntoAReplacedDirectory` cover the store. The tester's script exits with 0.
