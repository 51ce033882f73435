# K82: an erasure missed a file of the archive, or waited for another shard

Two testers, which are models, found three faults.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an abandoned restore, a reference survived its erasure | The restore had written a history file that the catalog did not list | After each new erasure, the backup lists the directory | `TestErasureReachesTheFileOfAnAbandonedRestore` |
| While one shard was down, no erasure reached the archive | `Summarize` returned at the first failed fetch | A failed fetch skips only the regular snapshots, and that shard's downloads | `TestErasureWaitsForNoOtherShard` |
| A restarted `backup --follow` exited while one shard was down | Its first fetch was fatal | It logs the failure and follows | The tester's script |

The wait for a shard that is down also counted as work, and stretched the interval between rounds to a minute, so it no longer does. A snapshot that replaces a damaged one is
written even then, and marks the archive as possibly inconsistent until the next complete fetch. Both testers' scripts pass.
