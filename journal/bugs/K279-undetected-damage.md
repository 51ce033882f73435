# K279: a running broker never noticed a damaged log or snapshot

**Found by** a tester, which is a model, on real processes. One bit flipped in the log of each of three running brokers, 20 s apart. `status` showed three voters throughout, which the fault model counts as rebuilt.
After a restart of all three, the shard of an acknowledged deposit had no leader.

**Cause.** Only a start read the log, and only a start or a transfer read a snapshot. In a quiet cluster, damage could so accumulate for months.

**Fix.** A broker reads both in rotation, at up to 2 MiB/s with a pause of 10 s between rounds. It has their content in memory, so it saves a damaged snapshot again, and copies its whole log to new segments.
Stopping the broker for a rebuild would have been simpler, but would lose a shard whose majority is damaged within one round, and every shard with one replica.
It does stop if the path of its current segment has no file, or one that starts differently: the directory may then hold a restored ledger, which a new segment would supersede.

A second tester (a model) found five faults in the first version, all fixed:

| Fault | Fix |
| --- | --- |
| The reads came from the page cache, and kept it filled, so damage on the device stayed hidden | Direct reads on Linux. Dropping the pages instead would make the next appends read the disk |
| A damaged snapshot that could not be saved again left a healthy voter | The replica has a reason to wait, which `status` shows |
| A flipped bit in a segment's marker counted as a replaced file, and stopped the broker | The bytes at the path are compared with those of the open descriptor |
| After the repair of a deleted segment, its removal or reuse stopped the broker | A missing obsolete segment is no error |
| With under 1 MiB free, the repair stopped the broker and logged a success | It waits for the log's size and 8 MiB |

**Limits.** No reader can notice damage before it reads, so a disk counts as damaged for up to a round. Outside Linux, and on a file system without direct reads, the page cache can hide damage.

**Cost.** Those reads and their checksums, and a buffer of one segment, which is about 32 MiB. A repair delays the broker's writes while it copies the log.

**Tests.** `TestRunningNodesReplaceTheirDamagedFiles` fails without the fix. `TestDamagedSnapshotThatCannotBeReplacedIsReported` and the store's `verify_test.go` cover the rest, except the page cache and the nearly full disk, which only the testers' scripts show, on loop devices. All six scripts exit with 0.
