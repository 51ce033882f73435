# The Raft log: Pebble or segments

## Problem

The first version kept the logs of all groups in one Pebble database, as planned. A profile of `BenchmarkWindow` with
64 KiB entries (50 MB/s per node) put 27% of all CPU time under Pebble's flush and compaction, and another 25% in its
table writer goroutines. The log is never read while a node runs, because Raft reads entries from memory; so all of that
work sorted and rewrote data that was about to be deleted.

## Options

`go test ./experiments/pebblelog -bench . -benchtime 2500x`: one sync of 16 entries, 3 alternating runs, on a virtual
machine that other work kept overloaded (load 50 on 32 cores). Trust the ratios.

| Entry size | Log | CPU per sync | Time per sync | Bytes written per byte |
| --- | --- | --- | --- | --- |
| 1 KiB | Pebble, tuned | 912 to 1,013 µs | 1.9 to 3.8 ms | 1.5 |
| 1 KiB | segments | 267 to 351 µs | 0.7 to 1.1 ms | see padding |
| 16 KiB | Pebble, tuned | 2,278 to 2,623 µs | 2.2 to 3.7 ms | 2.0 |
| 16 KiB | segments | 517 to 622 µs | 1.6 to 1.9 ms | 1.15 |

"Tuned" is no compression, 32 MiB memtables and compaction only at 32 L0 sublevels. Value separation was not tried: it
would remove the compactions but not the flush.

Three whole nodes (`BenchmarkWindow`, one run each, segments without padding): 1.38 cores with Pebble and 0.91 with
segments at 64 KiB; 0.70 and 0.62 at 16 KiB; 0.43 and 0.45 at 1 KiB. So replacing Pebble gained nothing by itself for
small batches. There the cost is the sync, and the gain in the table comes from padding.

## Padding

An `fdatasync` that grows a file also commits the ext4 journal. Reused segments do not grow, but a lightly loaded node
seldom has one to reuse. At 1 KiB, 3 alternating runs of 1,500 syncs:

| Variant | CPU per sync | Time per sync | Bytes written per byte |
| --- | --- | --- | --- |
| no padding | 622 to 822 µs | 2.2 to 3.0 ms | 1.4 |
| 1 MiB of zeros in one write | 351 to 383 µs | 1.2 to 1.3 ms | 24.9 |
| 1 MiB of zeros in 16 KiB writes (chosen) | 280 to 362 µs | 1.1 to 1.2 ms | 2.6 |

The 24.9 was a surprise. The likely cause is that one large write creates one large folio, which each later write
dirties as a whole. The figure is the kernel's per-process accounting; whether the device saw those bytes was not
checked, since small writes avoid the question.

## What else the change bought

- Pebble ends the process through a `Fatalf` that must not return, and retries a failed flush for ever. The first version
  needed a blocked goroutine, a marker file and a timeout for that. Segments return an error.
- Pebble can mistake damage in its newest WAL for the end of the log. Here each record is synced before the next is
  written, so a bad record with any successor is damage, and the runtime record covers the last one.
- The simulated disk and the replay share one function, `Disk.Apply`.

## What it cost

About 450 lines of our own file format, so the test cuts power before every file operation and flips bits in every
segment. One idle group would keep old segments alive for ever. Forcing its snapshot was rejected, because a group without
a quorum cannot snapshot its uncommitted tail; its entries are copied forward instead. Pebble's `vfs` package stays, for
its crashable in-memory file system.
