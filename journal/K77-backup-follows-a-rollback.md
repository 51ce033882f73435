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

What remains, with the expected failure `TestStoppedBackupNoticesARollback`: a backup that was stopped until every rolled-back shard had passed the archive's count sees an ordinary gap. A snapshot has no hashes of earlier entries to compare.

## Test

`TestBackupRefusesARolledBackCluster`. The tester's script passes.
