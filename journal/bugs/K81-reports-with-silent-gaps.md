# K81: `events` and `rings` omitted data without saying so

Two testers, which are models, found three faults. Each ended with status 0.

| Fault | Cause | Fix |
| --- | --- | --- |
| After a restore from an older copy, `events --after` printed 1 of 4 new deposits | The cursor's entry count belonged to the discarded history, and was applied to the new timeline | A cursor beyond a timeline's end is refused. Cursors also carry the entry's hash, for a copy that has reached the same count |
| After an outage of 2 minutes, events lacked their reference and reason, and the cursor passed them | An entry waited for its notes only while it was young, and the recent notes were not read | They are read, and an entry waits for as long as the backup has not fetched its notes. It is an error if the archive has not changed for 2 minutes |
| `rings --window 96h` examined 49 hours | The retention deleted hourly sums without a record | The archive records it, and `rings` prints its span, and fails if that is shorter |

A generation in the cursor was the first plan, but two restores can share one. The hash identifies the entry itself. Cursors without it still parse, and get the first check only.

The same mistake was in the `gap` event, which was printed with its items before the backup had fetched their files. It now waits for the catalog's `fetched` position.

A tester of the fix found two more cases. A cursor before the start of its timeline was accepted, since the replay never met it. And after an abandoned restore, the gap omitted the deposits that only the
earlier disks had, because the search for the last shared entry looked for a new generation in the later history alone. `TestCursorBeforeTheStartOfItsTimelineIsRefused` and
`TestEventsHaveTheDepositsOfDisksThatReturnAfterARestore` show them.

## Tests

`TestCursorOfADiscardedHistoryIsRefused`, `TestEventsWaitForTheirReferences` and `TestPaymentsStateWhatTheRetentionHasDeleted`. The testers' three scripts pass.

An archive from a cluster's first second can have a shard without entries, and `rings` then said that it ends in 1970. Such a shard now counts as archived up to the cluster's start. `TestRingIsReportedFromTheFeed` had failed in 4 of 12 runs on an idle host.
`TestShardWithoutEntriesEndsThePaymentsAtTheStartOfTheCluster` fails without that, both for the replay and for the hourly files.
