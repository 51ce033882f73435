# K200: an erasure missed the notes of an abandoned restore

A tester, which is a model, corrected an account on a restored cluster, abandoned the restore, and erased the account. The archive's `history/` and `recent-notes/` kept the reason.

An erasure covers the entry counts up to its own, and the backup deletes an unlisted file only once the shard has passed it. The files of the abandoned restore had higher counts and a higher generation. A rollback leaves such files too.

The backup now deletes each unlisted file that is ahead of its replay by position and behind it by time, at each erasure and each new timeline. The latter covers an account that only the discarded history had, which cannot be erased.

The first version made `events` report such a file as missing, if the gap of the abandoned restore named it. `events` now skips it, like the segments that a later restore discards.

`TestErasureReachesTheNotesOfAnAbandonedRestore` shows it, and the tester's script passes.
