# K80: `reconcile` passed wrong top-ups, and skipped the latest entries

Two testers, which are models, found it. A top-up to twice the ordered level, one that was in no file, and a deposit of 900 credits that was seconds old all gave status 0.

## Cause

The event of a top-up had only the credited amount, so any amount up to the file's level matched, and a top-up that credited nothing had no event. The replay also
stopped silently at the first entry whose reference text the backup had not summarized, although `reconcile` compares digests.

## Fix

Events have the requested `level`, which must equal the file's, and ledger version 4 emits them for an amount of 0 too. `reconcile` replays every archived entry, prints the time at which its
comparison ends, and fails if that is before `--since`. Its `--subjects` file is now decoded like a deposit file, so CR line ends and UTF-16 work.

What remains: a top-up from before version 4 has no event if it credited nothing, and no level once its entries are deleted. Those were never recorded.

## Tests

`TestTopUpMustHaveTheLevelOfItsRow` and `TestEventsWaitForTheirReferences`. Both testers' scripts pass.
