# K78: the restore drill failed as written

A tester, which is a model, found three faults.

| Fault | Cause |
| --- | --- |
| The copy's audit failed for every archive that had seen a redemption | The manual's `tar` omitted `payments/`, whose open file the backup also replaces under a new name |
| 15 of 40 live copies did not restore | The backup replaces small files by renaming, the file system reuses inode numbers, and GNU tar stored other shards' files as hard links |
| `audit --offline` called an archive damaged just after an import | It required reference files that the backup derives from the entries seconds later |

## Fix

Better flags for `tar` passed the tester's 20 copies, but cannot be right at full size: a copy then takes longer than the life of a snapshot, of the open graph or of a revision of `open-notes`.
A lock would stop the backup for that time, and hard links would stay behind after a kill.

`chunkpay export-archive` opens every file first, and notes its size. It repeats that if a catalog or a list of snapshots has changed meanwhile. The backup only appends, renames and deletes, so the open
files then hold one state for as long as the copy takes. It needs one descriptor for each file, and keeps deleted files' space in use.

The audit accepts a missing reference file only if its own replay has produced it after the catalog's position. It now also reads `recent-notes/`.

## Tests

`TestExportHasOneStateAlthoughTheBackupReplacesItsFiles`, `TestAuditAcceptsFilesThatTheBackupHasYetToDerive`, and the drill in `test/process/manual_test.go`. The tester's three scripts pass. Two of them run
the manual's command, so they now need `chunkpay` on the `PATH`.
