# K71: a forgotten `--retain` deleted entries

Two testers, which are models, found it. `join` replaced `backup.env`, with the operator's `CHUNKPAY_RETAIN=0`, and one `backup` without the flag did the same
harm: `events` then printed 0 of 10 redemptions that were older than 48 hours.

## Cause

The retention was a property of each run, with a default of 48 hours, and the bundle held the whole of `backup.env`.

## Fix

`archive.json` stores the retention, and only the flag changes it. `join` replaces the token's line and keeps the others.

An archive of release 0.3 or 0.4 has no stored value. To keep everything there would fill the disk of every operator who uses the default, and to assume the default
would repeat the bug once. So the backup looks at what the last run kept: if the default would have deleted a snapshot an hour before that run, it deletes nothing and warns.
The same rule covers a lost `archive.json`. It cannot recognize a longer retention in an archive that is younger than 49 hours, but the service's first start stores that.

## Tests

`TestBackupWithoutARetentionDeletesNothingThatWasToBeKept` and `TestJoinReplacesOnlyTheTokenOfTheBackupsEnvironment`. Both testers' scripts pass.
