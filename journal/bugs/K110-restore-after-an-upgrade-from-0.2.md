# K110: after an upgrade from 0.2.0, `restore` refused an intact archive

A tester, which is a model, upgraded a cluster of 0.2.0, and later let the backup miss the feed. `backup` and `audit --offline` found nothing wrong, but `restore` called a history
file missing, in every copy of the archive.

## Cause

A broker of 0.2.0 has no history, so each replica began its own at its last snapshot. The archive had derived one from the entries, with other boundaries. The downloaded snapshot listed the
broker's segments. The catalog rightly kept the archive's, which cover more, but the restore checked and copied the snapshot's.

## Fix

If a listed segment has no file, the restore merges the two lists as the catalog does, and gives the restored brokers the result. To fetch the broker's files instead would not repair
existing archives, and would fail after a change of leader, since each replica has other files.

## Test

`TestRestoreAfterBrokersDividedTheirHistoryDifferently`. The tester's script passes.
