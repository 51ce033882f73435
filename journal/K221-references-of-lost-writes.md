# K221: the backup drops the reference texts of archived writes that an override lost

A tester, which is a model, overrode a shard from a broker that lacked an archived deposit. `events` had printed its `reference`, and afterwards printed only `reference_digest`. It is open, and no fix was attempted for lack of time.

Entries hold no texts, so that an erasure can remove them. The texts are in the files of the history, of which the archive keeps only those of the current one. To keep a discarded history's files would need a catalog and erasures for each timeline:
see [K200](K200-erasure-misses-an-abandoned-restore.md). The account, amount and digest stay, and the manual's override now begins by saving the events.

`TestEventsKeepTheReferenceOfADiscardedWrite` is expected to fail.
