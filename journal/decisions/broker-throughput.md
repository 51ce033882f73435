# The broker at full load

## Problem

Three brokers should clear 1.2 million operations a second, at four times the operations per core-second of batched
PostgreSQL and of TigerBeetle. The rate was never the difficulty: the pipeline handles whole batches in parallel, and
reached about 2 million on 32 cores, where the generator's 100,000 chains in flight are the limit. The cost is.

## Roofline

For one operation, half an open and half a redemption, from the microbenchmarks: verification 0.4 µs (0.9 without AVX-512),
signing 0.35 µs, and three applies at 0.5 to 1 µs. That is 2.3 to 3.8 µs before any I/O, or at best 260,000 to 440,000 operations per
core-second. The measured cost is 5.7 to 6.5 µs on a loaded host. The rest is system calls (18% of the profile), copies, TLS and snapshots.

## Steps

The hosts differ and most were shared, so compare only within a row. Figures are operations per core-second.

| Change | Without | With | Runs and host |
| --- | --- | --- | --- |
| Huge pages for the heap | 156,000, 185,000 | 197,000, 170,000 | 8 cores, 500,000/s: inside the noise |
| Huge pages, a ballast and one thread at least, together | 119,000 to 137,000 | 138,000 to 141,000 | 3 alternating runs, 32 cores, no AVX-512 |
| `GOGC` 30 in place of 100 | 141,000, with 3.5 GB | 156,000, with 2.3 GB | 1 run, 8 cores |
| Snapshots every 32 MiB of log in place of 8 | 156,000, 185,000, with 2.3 GB | 162,000, with 3.2 GB | 8 cores. Rejected |
| Free lists, a spool that keeps references, a decoder with an offset | 136,000 | 120,000, 141,000, 141,000 | 32 cores; that run and the 120,000 lost time to other tenants |
| [Hashing many chains at once](multi-buffer-sha256.md) | 4.8 µs a redemption | 0.8 µs, or 1.8 without AVX-512 | Microbenchmark only |

- A lower `GOGC` was expected to cost time and save memory. It saved both. The tables hold no pointers, so a collection is
  cheap, while the first touch of a page is expensive on these virtual machines.
- The buffer changes removed a fifth of the profile (regrowing slices, clearing memory, write barriers), but the
  total barely moved. Much of that fifth was warm-up, which a 3 s warm-up had let into the profile. It is now 10 s.
- Reads that share a batch with writes are answered when that entry commits, so they need no ReadIndex round.

At that point the ratio to PostgreSQL was 5.0 to 5.4 with AVX-512, and TigerBeetle had not been run.

## Against TigerBeetle

The first run side by side gave 169,000 against 53,000, a ratio of 3.2. The script had measured a second, nearly empty run and
subtracted it, and it would not have noticed an idle replica. It now reads each replica's CPU time at the first and the last batch.

On this host one build gave 172,000 to 219,000 within minutes, so single steps are given as shares of the profile at saturation.
Two builds at once, as in [broker-rounds.md](broker-rounds.md), did not work here: 6 cores cannot carry the load.

| Change | Share before | Share after |
| --- | --- | --- |
| Feed: drop closed segments from the page cache, encode 256 KiB at a time | 7.1% | 3.7% |
| Snapshot a small shard when its log reaches its size, not half of it | 6.7% | 4.0% |
| Several TLS records in one system call (both writers, encryption included) | 10.2% | 11.1% of a total that was a fifth smaller |
| `codec.Fields` in place of a call for each field | 11.2% | 8.8% |
| Rate limits under one mutex, in place of atomics | 3.1% | 2.1% |
| Those, prefetched during decoding | 2.4% | 0.5%, and the prefetch |
| Prefetches from a list (`prefetchOperations`) | 6.1% | 3.9% |
| Salts and request digests in lanes | 2.8% | Not measured by itself |
| Tags and Merkle nodes in pairs, without AVX-512 | 1.16, 1.18 µs a commitment | 0.80, 0.73 µs |

The first five rows and those of broker-rounds.md up to `getrusage` were also timed together, alternately, on a 32-core host without
AVX-512 and with no other work of ours: 139,000, 156,000 and 154,000 became 187,000, 192,000 and 176,000.

The first touch of a page costs more on these virtual machines than writing it to disk. That explains the feed's gain, and the
first of these failures:

| Rejected | Result |
| --- | --- |
| Snapshots at twice the size of a small shard | Snapshots fell from 4.1% to 2.9%, but clearing new pages rose from 1.0% to 5.1%, with 0.7 GB more memory |
| Prefetching 8 and 16 operations ahead, between the operations | Slower: see [ledger-tables.md](ledger-tables.md#page-walks) |
| Profile-guided optimization | 143,000 and 141,000 against 150,000 and 148,000, both at once at 450,000 a second; a build takes 3 CPU-minutes more |
| 3 or 4 threads in place of about 7 | 173,000 and 176,000 against 182,000, with less throughput. One run each |
| `GOGC` 60 | 211,000 in one run, inside the noise. Collection is 2% of the profile, so it cannot gain more |

Direct I/O was not tried. It could save about 5% across the log, the feed and snapshots, but a restart would read all of them from the disk.

## Result

[The ledger benchmark](../../docs/ledger-benchmark.md) has the figures. An operation now costs about 5 µs: applying 25%, sockets and TLS 20%,
verifying and building the entry 17%, signing and replying 14%, and the log, the feed and snapshots 4% each.
