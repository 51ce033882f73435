# Winning back the cost of account history

## Problem

With account history, `chunkpay bench ledger` did 0.87 of the operations per core-second of 0.2.0, in 4.3 GiB instead of 3.3.
[ledger-comparison.md](ledger-comparison.md) has those runs and the final ones.

`Apply` is about a third of a broker's time. An operation misses about 6.5 cache lines on each replica (counted, not measured), 1.4 of them for the
daily totals. At 14 to 18 ns for an overlapped miss, that is about 100 ns. The rest is a flat profile.

## Steps in Apply

`BenchmarkApply` of package history has the sizes of `bench ledger`. On the shared host (EPYC family 26), equal builds differed by 50% between cores.
So the builds of one comparison ran at once on one core, and `perf` counted the samples under `Apply`. The figures are ns for each operation on
one replica, from two or three cores. Compare only within a row.

| Change | Before | After |
| --- | --- | --- |
| Totals by account index, from short records instead of events | 361, 364, 377 | 329, 332, 344 |
| Prefetch the totals' row numbers | 329, 332, 344 | 314, 316, 326 |
| Prefetch the payer of a chain that settles within one shard | 314, 316, 326 | 302, 313, 325 |
| Write balances and escrow records in place, with fewer codec calls and no division for a full grant | 302, 313, 325 | 287, 298, 310 |
| Inline `Codec.Fields`, so that a constant size removes the bounds checks | 247, 288 | 240, 289 |
| Rank counts in chain blocks, and compaction in place | 240, 289 | 224, 274 |
| Prefetch only the used lines of a session and a block | 224, 274 | 223, 267 |
| Windows of 4 operations, each level one window ahead (below) | 306, 277 | 322, 299 |
| Rejected: `maphash.Comparable` for account IDs | 305, 309, 298 | 306, 316, 303 |

The rank counts raise an abandoned chain from 27.8 to 30.4 bytes at 3% abandoned.

## Two processors disagree

On an idle 32-core host of family 25, the rows that had just been prefetched still missed. The table has the samples under `Apply` in one run of
`bench ledger`, divided by those of the chain hashing, whose work is fixed.

| Prefetching | Apply / hashing |
| --- | --- |
| All levels for 32 operations, then their execution | 3.88; 3.99 in the session of the next two rows |
| The same with `PREFETCHW` | 4.03 |
| The same with real loads | 3.98 |
| Each level one window ahead, in windows of 24 | 4.03 |
| In windows of 8 | 3.51 |
| **In windows of 4** | 3.34 |

A longer lead gained nothing and shorter bursts gained 14%, which fits a processor that drops the requests beyond its miss queue. There were no
performance counters to confirm it. Batches of 4 likewise cut the totals from 2.6% of a broker to 1.1%, apart from the prefetch instructions.

Family 26 prefers long bursts, as [ledger-tables.md](ledger-tables.md#page-walks) found, and loses 5 to 8% of `Apply` with short ones. The larger
gain decided. A window that depends on the processor would gain about 2% of a broker there, and was not built.

## Outside Apply

| Change | Before | After |
| --- | --- | --- |
| Sign 128 commitments just before their replies: building them and `signBatch`, in one profile each | 2.1% | 1.1%, and under 0.5% to list the grants |
| Verify 256 redemptions at a time | Not measured by itself | |
| Align the rate limits' slots to cache lines | 0.8% | 0.6% |
| Close a segment at one item for 16 accounts (4,096 to 65,536), not always at 65,536 | 4,004 MiB | 3,438 to 3,475 MiB |

The totals had been blamed for the memory, but they were 38 MB of a broker. The benchmark's 62,500 deposits for each shard stayed just below the old
limit, so 105 MB of items remained in memory and in every snapshot. The log grows to the size of a snapshot, so they counted twice. A shard of a million
accounts keeps the old limit. Ingesting spills as tables ([reference-spills.md](reference-spills.md)) probably saved the remaining 150 MiB.

## Not built

| Idea | Why not |
| --- | --- |
| Totals in the account's row | About 2% of the benchmark, for 640 MB instead of 260 MB at 20 million accounts of which a quarter are active |
| Direct I/O for snapshots | About 2%, but a restart and a transfer would read them from the disk |
| Half as many snapshots | About a sixth fewer bytes written, but the log in memory doubles |
