# K62: a snapshot is stored before the files that it lists

**Found by** a tester (a model), who gave `references/` and `history/` volumes of their own and filled them on all three brokers. After a kill, the references and history of acknowledged
deposits existed nowhere, and the shard refused every deposit. While all disks were full, statements also showed an `unreadable` gap where they should have been `unavailable`.

**Cause.** A failed flush of those files was only logged, on the reasoning that other brokers have them. But all replicas write the same files, so equal volumes fill together.
The gap had a related cause: a broker answered "I have no copy" for a file that it held in memory, and once all had said so, the file counted as lost.

**Fix.**

- The snapshot fails, so the log keeps the entries and a restart writes the files again. A failure of the feed's spool is still only logged: a backup that meets a gap fetches a snapshot.
- The first version stopped there, which let the log grow in memory without a limit for as long as the volume was full. Now a broker whose snapshot fails, and whose log has reached four
  times the size that calls for one, behaves as with a full disk. `status` prints the error.
- A read of a file that may be unwritten returns `durable.ErrUnwritten`, which other brokers take as no answer. A broker that cannot flush does not search for files. A file that is
  on the disk is served although a later one cannot be written; before, it too was reported as missing.

**Cost.** With the volumes of all replicas full, writes stop after 32 to 128 MiB of log for a shard of up to 64 MiB, instead of going on and losing the files.

**Tests.** `TestSnapshotWaitsForTheFilesOfItsEntries`, `TestUnwrittenHistoryIsNotTakenForLost`, `TestUnwrittenSpillIsNotTakenForLost` and `TestLogIsBoundedWhileSnapshotsFail` each fail
without their part. `full-volume-loses-references.sh` exits with 0.
