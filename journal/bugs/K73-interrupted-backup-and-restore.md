# K73: an interrupted backup or restore looked complete

A tester, which is a model, killed a first `backup`. `audit --offline` printed `Balanced: 0 accounts`, and `restore` created empty shards with status 0. It also killed
a `restore` before the reference files were copied. The brokers started on those disks, and refused every deposit.

## Cause

Nothing recorded that either step had finished. A new archive was valid and empty, and a disk was valid once it had its log.

## Fix

A new `archive.json` has `awaits_first_fetch` until every shard has reached its leader's position. Readers and `restore` treat that as damage. Release 0.4 did not
set the mark, so an archive without `shard_ends` and with an empty shard counts as unfinished too.

`restore` first creates the directory `.restore-unfinished` in every disk, and removes it after all disks and the configuration are durable. Brokers and `bundle` refuse such a
disk, and a repeated `restore` replaces it. The mark is inside the disk for two reasons. A data directory may be a mount point, which cannot be renamed into place. And a mark
outside it would let a repeat delete old disks that the operator has moved back.

A tester of the fix killed `restore` between the removals of two marks, after which a repeat refused. Each disk now holds the restore's ID, and a repeat removes the remaining marks if every
disk has the ID of the configuration. It does not create them again, because a released disk may be in use.

## Tests

`TestInterruptedFirstBackupIsRefused`, and `TestUnfinishedRestoreIsRefusedAndRepeated` with real processes. Both of the tester's scripts pass.
