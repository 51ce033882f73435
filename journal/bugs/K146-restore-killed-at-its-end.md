# K146: a `restore` that was killed at its end could not be repeated

A tester, which is a model, found it while checking the fix of [K73](K73-interrupted-backup-and-restore.md). It killed `restore` between the releases of two disks. `bundle` said to run it again, and `restore` refused.

The released disk counted as foreign data. Each disk now holds the restore's ID, and a repeat releases the others if all have the configuration's. It does not create them again, because a released disk may be in use.

`TestUnfinishedRestoreIsRefusedAndRepeated` includes the case, and the tester's script passes.
