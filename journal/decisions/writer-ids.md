# Writer IDs show whether one state descends from another

## The problem

The feed is hash-chained, but after a gap the backup gets only a snapshot, which cannot show that it follows the archive's last entry. If all disks were rolled back meanwhile, the archive continued
from the wrong branch, and a restore lost archived writes ([K77](../bugs/K77-backup-follows-a-rollback.md)). Release 0.5.0 inferred the restart from a pause of over 3 s between two entries. Two expected failures
showed that it missed a restart whose clocks went back with the disks, and any rollback before ledger version 4. The import of stopped brokers' disks needs the same answer for two disks.

## The design

A leader draws a random 64-bit ID whenever it starts to serve, and adds `set_writer` to its entries until one of them is applied. The state keeps the last 16,384 pairs of an ID and the entry count at which its run began,
which is at most 256 KiB. One ID appends to one log, so two states have the same run at an entry only if they are equal up to it. `Lineage.CheckDescent` answers proven, refuted or unknown.

Before it downloads a snapshot, the backup replays the archive from its last snapshot to its end, and then compares the two states. It accepts a descendant, or the result of a restore that the archive's state does not list.

| Choice | Rejected | Why |
| --- | --- | --- |
| An ID for each period of leadership | One for each process, as first designed | A process that is deposed and elected again can write an uncommitted tail and its replacement, and both can be on disks that are imported |
| A new ID after a pause too | Only after an election | A virtual machine that is restored with its memory keeps its ID and may keep leading. 0.5.0 noticed that by the pause |
| Audit checkpoints name their writer | Empty entries, as before | One can be a new leader's first entry, and would count as the previous leader's |
| Replay the archive's end | Store its writer in the catalog | The catalog lags the entries. The replay takes as long as the backup's start does, and happens only at a gap. It was not timed at full size |
| The two states say whether a restore lies between them | The restore ID in the backup's configuration | A backup with a new configuration accepted any state |
| A refusal is checked again each minute | A stored refusal | A return to the right disks was refused for ever. It is still stored for an archive without IDs, whose evidence disappears |

## Gaps without a proof

If the list no longer reaches back, the backup refuses, and the operator starts a new archive. That takes 16,384 elections of one shard while the backup is stopped.

If the archive ends before version 5, no ID can exist. Refusing would make the rule uniform, but it would end the backups of every cluster whose upgrade meets a gap, and the feed lasts only 90 s at the peak.
The case that a refusal prevents needs a rollback of all disks, a stopped backup, and brokers of 0.5.0 that pass the archive's entry count, with no pause by their clocks. Brokers of 0.6.0 upgrade such disks,
and their first ID then lies before the archive's end, which refutes the descent. So the backup accepts such a gap with a warning, unless the snapshot contradicts the archive: by a lower version, or at version 4
by lacking the archive's last history segment. That one comparison of stored values replaces four rules of 0.5.0, one of which compared two clocks. A pause ends no segment at version 5.

## What the IDs do not do

- They do not replace the skipping of chain numbers after a pause, because a commitment does not name its writer ([K286](../bugs/K286-chain-between-two-pauses.md)).
- A virtual machine that returns to its memory and to its clock, and goes on leading, writes both branches under one ID.
- A return from one restore to the disks of another restore of the same archive counts as a restore.

## Tests

`TestRollbackIsReportedExactlyIfTheArchiveIsNoPrefix` runs random traffic, elections, lost feeds, clock steps, and returns to any earlier copy of the disks, against an oracle that knows every position of each history.
`go test ./test/planted -planted-rollbacks 8` shows that it catches three planted bugs. It first missed the stored refusal, because a run seldom returned to an abandoned branch, so now every rollback keeps a copy to return to.
