# K182: a restore just after a gap credited archived deposits twice

A tester, which is a model, stopped the backup for longer than the feed lasts, started it again, waited for `/readyz`, and then lost all brokers. `restore` called the archive damaged. With
`--accept-data-loss`, the repeat of a deposit from before the outage credited it again, although the archive had its entry.

## Cause

A downloaded snapshot became the start of a restore at once. The spills of references that it lists were fetched only by the next summary, 2 to 60 s later, and so were the history files of the gap. `/readyz` ignored both.

## Fix

The backup fetches the missing spills before it lists the snapshot. Until then a restore uses the earlier timeline, which is complete. Only a spill that no broker has is skipped, and reported as before.

`/readyz` fails until the history files of the gap are fetched too. A restore in that time still refuses, says that it would keep every balance, and credits nothing twice if it is forced. To fetch those
files before the snapshot is listed would write to the history's directory while the summary does, and would delay the first entries after an outage by up to 100 days of history.

The cost is that the entries after a gap wait for its spills, and that `/readyz` fails for up to one summary after each gap, also after a restore.

## Test

`TestSnapshotOfAGapIsNeverRestoredWithoutItsSpills`. The tester's script passes.
