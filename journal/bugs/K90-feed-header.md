# K90: one flipped bit in a feed file kept a broker from starting

A tester, which is a model, flipped a bit of the version in the header of a broker's newest feed file. The broker exited at each start with "feed version 3, expected 1".

No checksum covers the version, and an unknown one was fatal. That is right for the archive, which may hold the only copy, but a broker's spool is expendable: the backup reads
missing entries from another broker. The spool now skips such a file like any other damaged one, and the archive still refuses it.

`TestSpoolSurvivesEveryBitFlipInAVersion` shows it, and the tester's script passes.
