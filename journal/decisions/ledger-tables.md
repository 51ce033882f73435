# Layout of the ledger's tables

## Problem

The goal was 0.1 to 0.2 µs for each applied operation, and at most 32 bytes for an abandoned chain. The second was met; the first was
missed by a factor of five.

`BenchmarkApply` runs opens and final redemptions in equal numbers, with settlement, on shards of 1.25 million accounts, 144,000 sessions
and 875,000 open chains. Access is uniformly random, which is the worst case. The host was a virtual AMD EPYC shared with other jobs, so
figures vary by about 10%.

## Roofline

| Random one-byte load from 256 MB | 4 KiB pages | Huge pages |
| --- | --- | --- |
| Dependent on the previous one | 519 ns | 282 ns |
| Independent | 25 ns | 18 ns |

The goal assumed about 80 ns for a miss. Under nested paging it is six times that, and the TLB miss is half of it. An operation touches about
9 cache lines in 4 unrelated pages, so memory costs at least 0.2 µs with perfect overlap. With all tables in the cache, the same code
takes 0.49 µs, in a flat profile: decoding 21%, prefetching 28%, and the rest spread over the operations.

## Attempts

Each row adds to the one above. Times are in ns for each operation, at batch sizes 8, 64 and 1,024.

| Change | Apply | Deposit | Kept |
| --- | --- | --- | --- |
| No prefetching | 2,642, 1,950, 2,222 | 1,200 | |
| Plain loads of slots and rows, 32 operations at a time | 1,191, 1,282, 1,062 | 1,342 | No |
| `PREFETCHT0` in their place, also for chain blocks and references; block numbers moved into the directory | 1,074, 1,189, 1,083 | 793 | Yes |
| 512 rows in a page, not 128, so that the page directory stays cached | 1,059, 1,057, 1,094 | 602 | Yes |
| A page is a slice, not a pointer to an array | 1,007, 924, 1,027 | 725 | Yes |
| 2,048 rows in a page | 983, 908, 970 | 709 | No: within the noise, and a copy-on-write is four times as long |
| `MADV_HUGEPAGE` on the heap, with 512 rows; three alternating runs | 694 to 854, against 912 to 1,134 | | No |

- The prefetch instruction gained far less than expected. Half of the time in Apply is now inside it, which suggests that page walks, not
  the cache misses, are the limit.
- The profile blamed `readRow`, which only computes an address. Go checks an array pointer for nil by loading its first byte, and that
  was one more miss, in another memory page.
- Huge pages gain 23%, or about 0.12 cores for a million viewers. The broker did not ask for them at first, because the first touch of one took
  6.6 ms on this host, inside Apply. It does now: see [batch-windows.md](batch-windows.md).

## Page walks

Half of Apply was still inside the prefetch instruction. The guess was that 32 operations at once overfill the miss queue. `BenchmarkApply`
at batch size 1,024, with all variants running at the same time:

| Variant | ns for each operation | Kept |
| --- | --- | --- |
| 32 operations at a time, one call for each request | 978 to 1,090 | |
| Each level 8 operations ahead, between the operations | 1,406, 1,512 | No |
| 32 at a time, addresses collected first and requested in one tight loop | 732 to 815 | Yes |
| The same with 64 | 748 to 868 | No |

The guess was the wrong way round. The results fit a prefetch that cannot retire until its page walk ends, so that walks overlap
only between requests that are a few instructions apart. This host has no performance counters to confirm it.

## Chains

| Layout | Bytes for an abandoned chain, with 3% abandoned |
| --- | --- |
| Dense arrays by sequence | 14 / 0.03 = 467, computed |
| Hash tables on both shards | About 43 at a load factor of 0.7, computed; every page is copied during a snapshot |
| Blocks of 1,024 with bitmaps for "present" and "closed" | About 35, computed |
| **Blocks of 1,024 with one bitmap, tombstones and compaction** | 27.8, measured; 26.5 at 14% and 24.8 at 30% |

A block starts dense, and is compacted when half of its values are tombstones, or a quarter once it is small. Both shards use the same
generic table. Below about 2.5% abandoned, the bitmaps of the closed chains outweigh the abandoned ones and the quotient passes 32,
although the total shrinks. Blocks are the only allocation of a payment, one new block and its compactions for every 1,024 chains.
