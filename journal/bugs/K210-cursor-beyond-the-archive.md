# K210: `events` accepted a cursor beyond the end of the archive

A new test of two restores with a surviving cursor, written by a model, found it. The cursor came from the first restore, and the second had fewer entries so far. `events` printed nothing and exited with 0, although the archive had new deposits.
It refused the cursor only once the shard had reached its entry count and the hashes could be compared.

A cursor with a hash names an entry that an archive has had, so `events` now fails for one beyond the end. A cursor of an earlier release has no hash, and behaves as before.

`TestCursorBeyondTheArchiveIsRefused` shows it, and `TestGatewayFollowsTwoRestoresFromOneCopy` with real processes.
