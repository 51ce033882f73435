# K77: the backup followed a rolled-back cluster

A tester, which is a model, started every broker from an earlier copy of its disk while `backup --follow` ran. The backup warned of a gap from entry 33 to entry 6. The
restore that should have been the remedy then had 1,000 of 16,000 micro-credits that were archived half a minute before its printed cutoff.

## Cause

Every `not_found` started a timeline from the leader's snapshot, and a restore uses the last timeline.

## Fix

The backup refuses a snapshot that is behind the archive, unless its generation is higher or the configuration names another restore. The second exception is needed
because two restores can start one generation. The refusal is stored in `archive.json` and applies to all shards, because ticks take the entry counts past the archive's within minutes.
A refused shard's names and notes are not fetched either. The lag rises, so the existing alert fires. `backup --accept-data-loss` follows the cluster after all; it cannot be combined with
`--follow`, so it does not stay in force.

A tester of the fix found that `events` and `reconcile` then omitted the deposits since the rollback, whose entry counts the archive had already passed. Such a timeline is now marked, and its gap
also has the items that are later than the last lost entry. `TestEventsHaveTheDepositsAfterAnAcceptedRollback` shows it.

## A backup that was stopped meanwhile

Once every rolled-back shard had passed the archive's entry count, such a backup saw an ordinary gap. A snapshot has no hash of each earlier entry, but it lists the segments of 100 days of history, with their positions and times.

From ledger version 4 on, a step of more than 3 s between the times of two entries ends a segment. A serving shard has an entry each second, so the restart on old disks starts a segment exactly at the fork.
Before the backup accepts a snapshot of its own generation, it finds the segment that contains the archive's last entry count, and compares that segment's first time with the archive's own entry at that count. The two are equal
in one history, whatever the clocks did. If the archive lacks that entry, it compares with the time of its last entry.

| Option | Verdict |
| --- | --- |
| Compare with the brokers' feed | It holds 90 s at the peak |
| A local file of the positions at which a broker became leader | It is lost with that broker, or out of reach while it is down |
| A segment at each change of leader | It adds the closing of a segment to every failover |
| **A segment after each pause** | Replicated, in every snapshot, and no new format |

The cost is one more history file for each shard and outage, and that the backup loads a downloaded snapshot once more, one shard at a time. A shard that is still below version 4 is only checked at its other boundaries.
The check needs 3 s between the last entry of the old disks and their restart. A backup of later entries, a stop of all brokers and the exchange of their disks all lie in that time.

A tester of this fix found two gaps. With clocks that were corrected backwards, the segment began earlier than the archive's entry, and the comparison was `>` in place of `!=`. And disks of release 0.4, which are the only way to undo an upgrade, start no segment.
The archive now records the ledger version, and refuses a lower one in the same generation. `TestStoppedBackupNoticesARollbackOfTheVersionOrTheClocks` shows both.

A second upgrade of such disks regained the version. But the first upgrade has ended a segment in the archive, so the backup now also requires the start of its own last segment to be a boundary of the snapshot.
`TestStoppedBackupNoticesARepeatedUpgrade` shows it.

## What remains

- The archive itself is below version 4, as between the upgrade of the backup and that of the brokers. Those brokers record nothing at the fork, and a released program cannot be changed.
  `TestStoppedBackupNoticesARollbackBeforeTheUpgrade` is expected to fail.
- The restart leaves no pause, which in practice needs clocks that were set back with the disks. A broker cannot tell that all replicas have restarted, so a prototype marked the first entry of every elected leader with `skip_chain_numbers`,
  and ended a segment there. With that mark added by the test's fixture, the backup noticed the rollback, and the tests of the history, the pipeline and the broker passed. So this attempt did not fail, and a fix is probably possible.
  It was discarded all the same: it adds a history file and a jump of the chain numbers to every failover, and decodes each entry twice, and it was never run with real processes or under faults.
  That risk to ordinary failovers outweighs a rollback of all disks and clocks, which is outside the fault model. A leader's first entry after a handover also had no mark.
  `TestStoppedBackupNoticesARollbackWithoutAPause` is expected to fail.

## Tests

`TestBackupRefusesARolledBackCluster`, `TestStoppedBackupNoticesARollback`, `TestOutagesAndClockStepsAreNoRollback`, and `TestBackupThatWasStoppedDuringARollbackKeepsItsWrites` with real processes. The tester's script passes.

## Ended in 0.6.0

Each leader now logs a random ID, and the backup compares those and no times: see [writer IDs](../decisions/writer-ids.md). `backup --accept-data-loss` is gone.
`TestStoppedBackupNoticesARollbackAtAnyVersionAndTime` and `TestRollbackIsReportedExactlyIfTheArchiveIsNoPrefix` replace the two expected failures.
Entries that brokers of 0.5.0 or earlier wrote on both sides of a fork have no IDs, so the backup warns of a gap that starts among such entries.
