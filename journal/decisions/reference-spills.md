# References in bounded memory

## Problem

A deposit's reference must deduplicate without a time limit. Its two rows, the deposit and the claim, took about 150 bytes of memory on
every broker and in the backup: 36 GB a year with 20 million monthly allowances.

| Option | Why not |
| --- | --- |
| Expiry | A late repeat of an import would be credited again |
| Smaller rows, or filters in memory | Still linear |
| An embedded store that `Apply` reads and commits to | A cold read would stall the shard's payments on every replica and in the archive. A snapshot, written for every 90 MB of log, would have to include or pin gigabytes |
| **Immutable files, and the lookup's answer in the log** | |

At 32,768 rows, the tables become files, the spills, and the state keeps their chained checksums. The broker that received the admin request
looks the references up, and sends each answer with its operation, with the number of spills that it covers. The ledger refuses an answer that
does not reach the rows still in memory. So `Apply` stays free of I/O, a follower needs no file to apply, and a missing or damaged file can
delay deposits but neither payments nor correctness. The previous tables stay in memory for one more spill; otherwise every spill would
invalidate the answers in flight.

The lookup uses Pebble, but only as a derived index without a write-ahead log, which is deleted on any corruption. That doubles the disk space.
Keeping only the database would have needed a second way to verify, transfer and archive its content.

## Measured

`scripts/measure-references.sh`, 200,000 accounts, 36 months, one broker, on a host with a load average of 35 to 60 for 32 cores:

| | Month 1 | Months 2 to 12 | Months 25 to 36 |
| --- | --- | --- | --- |
| Live heap, of which 172 MB exist at the start | 356 MB | 392 to 676 MB | 500 to 660 MB in the last 8 |
| Import of the month | 1.2 s | 1.4 to 2.6 s | 4.2 to 6.0 s in the last 8 |

The heap is mostly the Raft log, request buffers and the history's open segment; the reference tables are about 60 MB of it. An import becomes
slower as the index gains levels: lookups were 55% of the broker's CPU time in month 21. Bloom filters on all but the last two levels gave
3.5 to 4.8 s in months 29 to 35, against 4.2 to 5.4 s, in one run each under different load. That is within the noise, so they were left out at first.
Four alternating imports of 700,000 rows at 23 million references took 64 and 56 s of CPU time without them, and 51 and 63 s with them.
Filters on the last levels would need 1.8 GB at full size.

With 20 million accounts and one deposit each, the reference tables held 45 MB of a heap of 2.7 GB, and the history's open segments 270 MB.
A million further deposits took 27 to 31 s at a load average of 70. The release took 6 to 9 s, in a different run.

## Filters after all

A side-by-side run confirmed the slowdown. Lookups were 60% of the broker's CPU time, mostly to load one block from each level for a reference
that is in none of them. History files were 7%. Each run imported files of a million new accounts into one broker, with `GOMAXPROCS=4` and
a load average of 20 to 130. The table has the fourth file; ranges are three rounds, and single values are one run.

| Build | Wall time, s | Broker CPU, s | Command's user CPU, s |
| --- | --- | --- | --- |
| 0.2.0 | 3.6 to 4.4 | 6.0 to 6.2 | 2.6 to 2.9 |
| No filters, cache of 32 MiB | 14.7 to 21.0 | 42 to 52 | 5.2 to 5.8 |
| Filters except on the last level, 32 MiB | 15.4 | 44 | 6.1 |
| Filters on all levels, 32 MiB | 10.3 | 31 | 5.8 |
| No filters, 128 MiB, and the shortcut below | 12.3 | 38 | 3.7 |
| **Filters on all levels, 128 MiB, and the shortcut** | 6.6 to 8.2 | 21 to 25 | 3.7 to 4.4 |

Two things hid the gain before. Pebble ignores the filters of the last level, which holds most rows, unless the iterator sets `UseL6Filters`.
It also subtracts its memory tables from the cache, so 32 MiB did not even keep 10 MB of filters. The shortcut is in the command: half of its
validation was matching each reference against the patterns of dates, which a word that is no month cannot match.

The eighth file went from 18.6 to 8.4 s, and from 55 to 27 s of broker CPU time. A repeated file gains less, since its rows must be read:
from 14.8 to 15.4 s to 9.1 to 12.4 s, against 3.6 to 3.8 s for 0.2.0. Without cgo, as releases are built, the fourth file went from 18.3 to 9.6 s.
The broker's peak resident memory rose by 80 to 190 MB. The runs of 20 million accounts and of 36 months were not repeated.

Filters do not all have to be in memory. Beyond about 40 million deposits they exceed the cache, and each batch reads them again. So a lookup
uses those of the last level only if it has at least as many keys as the shard has spills. That threshold is calculated, not measured.

What remains is spread out: lookups 17%, the index's compactions and additions 24%, HTTP handlers 23%, history files 10% and `Apply` 9%.

## A second pass

The same imports, on 4 cores of a loaded host. Index options are one run each, in broker CPU seconds for the first to the fourth file.

| Index | CPU, s |
| --- | --- |
| Spills through the memory table | 17.6, 21.5, 24.6, 22.2 |
| **Every spill ingested as a table** | 16.0, 19.7, 20.0, 19.6 |
| The same, with `L0CompactionThreshold` 12 | 15.8, 18.7, 19.1, 22.6 |
| The same, with a base level of 512 MiB | 12.3, 21.9, 20.7, 22.9 |

Smaller steps, as shares of a profile: the faster JSON library took decoding from 6.1 to 3.7%, and a wider counting sort took sorting from 2.8 to 1.5%.
Account IDs, which were 3.3%, now share one HMAC state in a request; that gain was not measured by itself. Remembering a reference's first word removed a match that was 27% of the command's validation.

| Fourth file, three alternating rounds | Wall time, s | Broker CPU, s | Repeated file, wall time, s |
| --- | --- | --- | --- |
| 0.2.0 | 3.5 to 4.4 | 5.0 to 6.8 | 3.6 to 4.5 |
| All of the above | 5.7 to 5.8 | 15.8 to 16.8 | 7.8 to 8.2 |

The index is still 44% of the broker's time, half of that in lookups. 0.2.0 had none, so tuning cannot close the gap.

## Wrong guesses

Rebuilding the index through the memory table seemed fast enough, but after a restore at 20 million accounts it outlasted the client's 30 s of
retries. Sorting 96 spills at a time into one table, for four shards at once, takes under 20 s. It grows with the references, so 36 such months
are projected to need at least 12 minutes, during which payments run and deposits do not.

A restore reclaims the references of recent deposits, which can fill the tables, so its own first entry spills. The first version did not store
that file; the test that loses every disk found it.
