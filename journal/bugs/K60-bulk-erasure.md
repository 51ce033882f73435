# K60: an erasure of 625 accounts stops their shard

**Found by** a tester (a model). On a shard of 1.25 million accounts, one `erase` of 625 took 27 to 31 s. Balance reads failed for 10 to 13 s, and the leadership moved up to 11 times,
because every replica stalled on the same entry.

**Cause.** For each erased account, the history decoded and encoded all items of the open segment, up to 65,536, inside `Apply`.

**Fix.** The recorder notes how many items the segment has at each erasure, and rewrites it once at the end of the entry. An item that follows its account's erasure in the same entry keeps
its note, as it did before. Replicas of both releases therefore hold the same bytes, and the fix needs no ledger version.

**Measured** with `bulk-erase-stops-shard.sh`, once: the command takes 1.7 s, no read fails, and the longest time between two successful reads is 0.1 s.

**Test.** `TestBulkErasureRewritesTheOpenSegmentOnce` compares the memory that 500 erasures allocate with that of one, so it needs no clock. Without the fix it is 546 MB against 1 MB.
It also checks the note that follows an erasure.
