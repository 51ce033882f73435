# Erased and archived text after a crash

## Erasure

A marker named the last erasure that all history files reflect. After a crash, the replay wrote a file again, before it reached the erasure, and the
marker then suppressed a second erasure. That left the text on disk in 3 of 17 tries.

Skipping the write when the file exists would also keep a damaged file. Deleting the marker at each start would miss a replica that is reset while
its process runs. So the rule is in the one place that writes files: a write whose list of erasures lacks the marker's empties the marker first.

The same search found three more places where text survived, each now a case of `TestErasureLeavesNoTextAfterAFault`: a wrong marker that 0.3.0
has already written, which is why the file has a new name; the temporary file of an interrupted write; and a file of entries that an override discarded.

## Restore

Entries carry no text, so that they can stay immutable. The backup fetched entries each second, and their references and reasons every 5 to 60 s.
A restore printed the time of the last entry, although 3 of the test's 4 deposits before that time had no reference.

| Option | Result |
| --- | --- |
| Only print an earlier cutoff | Honest, but the usual loss grows from 1 s to as much as 60 s, and a repeated deposit does not bring its text back |
| Fetch all open items with each batch of entries | Up to 65,536 items of about 100 bytes, for each shard and second |
| Hold entries back until their text is stored | The money would wait for a leader, although any replica can serve entries |
| **Fetch the new items, and store them before the entries** | Chosen: one more small request for each shard and second |

Each fetch writes its own file, because rewriting one file would be quadratic during an import. They are deleted when the periodic update has covered them.
That needs a leader, and does not cover a backup that has just continued from a snapshot, so the restore also looks for the first item whose text was never
archived, and prints the time before it.

The first version fetched only the open segment's items, and only together with entries from the leader. A process test then failed intermittently.
The first guess was that a follower had served the entries. That was a real gap, but the test still failed in 2 of 6 runs once it was closed. A segment can also close
with the very entry that has the text, so the request now reads a closed segment too.

Account names are still copied only by the periodic update, since they are one table without an order. The restore says when they are outdated.
