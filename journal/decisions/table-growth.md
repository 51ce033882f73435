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
