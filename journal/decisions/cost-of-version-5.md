# What ledger version 5 costs

Version 5 adds writer IDs, the indexes of closed chains, dated session names and the fingerprints of a restore. The first three touch the path of every payment, so
the release was compared with 0.5.0 before any speed work, on a machine with 32 cores that ran nothing else. The runs of c65b5cc8 and a9407ab8 alternated, four of each.

| `BenchmarkApply`, ns for each operation | c65b5cc8 | 0.5.0 |
| --- | --- | --- |
| Batches of 8 | 751, 995, 686, 675 | 473, 847, 774, 635 |
| Batches of 64 | 557, 539, 532, 487 | 383, 583, 551, 461 |
| Batches of 1,024 | 526, 491, 527, 422 | 438, 537, 695, 497 |
| Client-named sessions, batches of 8 | 796, 663, 730, 680 | 852, 841, 737, 838 |
| Client-named sessions, batches of 64 | 479, 451, 539, 547 | 566, 774, 717, 666 |
| Client-named sessions, batches of 1,024 | 509, 508, 485, 565 | 660, 948, 631, 660 |

The log has the same 56 to 65 bytes for each operation. [The manual](../../docs/performance.md#the-ledger-against-050) has the figures of `bench ledger` from the same runs.

- **No cost in time shows.** The ranges overlap for sessions that the ledger issues, and for `bench ledger`, whose runs of one commit differ by half. A cost of 10% would not be visible here.
- **Client-named sessions are faster** in every pair. The likely cause is that a [dated name](dated-session-names.md) spares a lookup among the ended ones; it was not measured by itself.
- **Memory is the cost:** 3,630 to 3,934 MiB for three brokers, against 3,379 to 3,499. That fits the 2 bytes for each [closed chain](absolute-indexes.md) on each replica, at about a million closes a second
  for 25 s, with the garbage collector's margin. A finale closes about a fifth as many.
