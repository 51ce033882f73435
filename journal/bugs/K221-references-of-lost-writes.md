# K221: the backup drops the reference texts of archived writes that an override lost

A tester, which is a model, overrode a shard from a broker that lacked an archived deposit. `events` had printed its `reference`, and afterwards printed only `reference_digest`.

## Cause

Entries hold no texts, so that an erasure can remove them. The texts are in the files of the history, and the archive kept only those of the current one.

## Fix

When the backup crosses a gap that discards segments, it copies their notes to `discarded-notes/` and lists them in the catalog. `events` looks there first, the audit verifies the files, and they are deleted with their timeline's entries.

The difficulty was erasure ([K200](K200-erasure-misses-an-abandoned-restore.md)). Entry counts of two histories are not comparable, so any erasure of an account covers all of its discarded notes, also an earlier one.
An account that only the discarded history had cannot be erased in the ledger. To drop its notes at once would lose the first deposit of every new subscriber, and to keep them would make them unerasable.
So from ledger version 4 on, a shard of a later generation counts a refused erasure too, and the backup drops all discarded notes of a shard that has ever refused one.
The first version dropped only those of unknown accounts, when the total count differed from that before the gap. Two testers (models) defeated it, with an account that had returned and with an override that lost as many erasures as followed.
A count is in every snapshot, so it also covers an erasure while the backup was stopped, which looking for the operation in the entries would not. Where the generation does not rise, as after a rollback, those notes go at once.

The backup also no longer replaces its open notes with those of another generation, which it could do if the override came between two of its requests.

The cost is a second copy of the discarded notes for the retention, and that a refused erasure after a restore makes the brokers purge their files as a successful one does.

## Tests

`TestEventsKeepTheReferenceOfADiscardedWrite`, `TestErasureReachesTheNotesOfDiscardedWrites` and `TestMissingNotesOfDiscardedWritesAreReported`. The tester's script passes.
