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

## Result

[The ledger benchmark](../docs/ledger-benchmark.md) has the figures: 5.0 to 5.4 times PostgreSQL with AVX-512. On the host without
it, the ratio was 2.8 to 3.0 before the second hash kernel, and was not measured again. No TigerBeetle binary was available. An
earlier measurement on another host, where PostgreSQL gave the same 32,000, had it at 49,000: a projected 3.2 to 3.6 times, short of 4.

The profile is now flat. The next candidates are the page cache's first touch in the feed and in snapshots (direct I/O), one
system call for many TLS records, and profile-guided optimization. None was tried.
