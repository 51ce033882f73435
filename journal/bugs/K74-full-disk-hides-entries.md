# K74: a disk that filled twice damaged the archive for good

A tester, which is a model, filled the archive's disk for 8 s, freed 12 KiB, and let it fill again. Afterwards `events` printed about 100 of 330 opens,
and `audit --offline` kept failing, although the files held every entry.

## Cause

Each failed append started a new file with the same start count. The 12 KiB let one of them take some records, and later failures added empty files
after it. `Log.Read` searched only the newest three files, so it never reached the one with the records.

## Fix

A failed append deletes the file that it has created. `Log.Read` bounds its search by three start counts in place of three files, which also repairs the
archives that release 0.4 left in this state. The brokers' spools use the same code.

## Tests

`TestFailedWritesLeaveNoFiles` makes real writes fail with a limit on the file size, and `TestFilesOfFailedWritesHideNoRecord` reads a directory as
release 0.4 left it. The tester's script passes.
