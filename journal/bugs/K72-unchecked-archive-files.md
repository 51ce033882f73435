# K72: a running backup did not notice a missing snapshot

A tester, which is a model, deleted the only snapshot, `names` and `open-notes` under `backup --follow`. After 70 s none was back, the metric of damaged files
was 0, and `restore` refused. With `--accept-data-loss` it restored no account.

## Cause

Snapshots and entries were read once, when the indexer passed them, and `names` once in each process. `open-notes` was written only when its items changed.
Files of entries had the same fault, which the tester did not try.

## Fix

Each round looks for every snapshot and file of entries, and verifies the files that a restore reads: the last snapshot, the entries after it, `names` and
`open-notes`. A file is read again only when its size or time changes, or after an hour, since a snapshot can have gigabytes. The indexer holds the state in memory,
so damage to the last snapshot or to later entries makes a new snapshot due in the same round. The other two files are fetched again. A damaged snapshot that earlier entries
reproduce is removed from the inventory. Every other loss stays reported, because `events` lacks that span.

The cost is one `stat` for each file in each round, and one more read of each snapshot and file of entries.

## Tests

`TestRunningBackupRepairsWhatARestoreNeeds` flips a bit in, truncates and deletes each kind of file under one writer. `TestRunningBackupReplacesTheOnlySnapshot` is the
tester's case, whose script passes.
