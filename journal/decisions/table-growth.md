# Tables that grow without a stall

## Problem

A keyed table doubled its index in one insertion. At 6.3 million rows that stalled an entry for 0.37 s, on all replicas at once. Reading the code
found four slices that were copied whole in the same way: the heads of the session lists, the heap of expiring promo, and the history's totals with their row numbers.
The row numbers were also allocated again after each segment.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
| --- | --- |
| Two flat arrays, and a cursor that moves slots from one to the other | The new array is one allocation of 128 MB, which the runtime may have to clear, and both arrays are live for a while |
| Extendible hashing, in which a segment splits when it is full | With uniform hashes all segments are full within 2% of the rows, so one large entry splits many |
| A Go map | It cannot be prefetched, and would store each key again |
| **Linear hashing over segments of 256 KiB** | |

The splits start at the load factor at which the index used to double, and follow each other after 2,048 insertions. So the index is never larger than before, and the segment
that is split last reaches a load factor of 13/16. A lookup has one more load, from a directory of 6 KB at 6 million rows. The slices became arrays of
pages. Those that are indexed by account grow with the accounts, since the first payments after an import would otherwise allocate all their pages in one entry.
All of this is derived data, so no snapshot or hash changed.

## Measured

`BenchmarkGrowth` in `internal/storage/history` grows one shard to 7 million accounts, each with an expiring deposit, in entries of 1,024. Three indexes and the heap grow together there.

| Build | Cores | Median | p99.9 | Longest entry |
| --- | --- | --- | --- | --- |
| Before | 2 of its own | 2.0 ms | 97 ms | 1,318 ms |
| Segments and pages | 2 of its own | 2.1 ms | 22 ms | 24 ms |
| With less allocation when a history segment closes and fills | Shared, load average 35; two runs | 1.9 to 2.1 ms | 16 to 17 ms | 21 to 25 ms |
| Without a snapshot when a segment closes | Shared, load average 36; two runs | 2.1 to 2.2 ms | 15 to 19 ms | 22 to 24 ms |
| **The same** | 2 of its own; two runs | 2.2 ms | 14 to 15 ms | 17.4 ms |

The goal was 20 ms. In the run on shared cores that read the thread's CPU time, no entry used more than 16 ms, and the three that took over 20 ms
used at most 8 ms and waited for the rest. What remains is mostly system time: the first touch of a huge page costs 2 to 8 ms on this virtual machine, and an entry can meet several.

The path of a payment did not change measurably. In three pairs of simultaneous runs on shared cores, `BenchmarkApply` of the same package took 295 to 401 ns on a leader before, and 338 to 360 ns after.

Two pauses are not growth, and remain. Taking a snapshot copies the totals of the accounts that are active in the open history segment, and closing a segment reads their balances. Neither was measured with many active accounts.
