# State is in memory

## Problem

At the peak the ledger applies about 400,000 operations a second on each of three replicas, over 20 million accounts. A restart or a
rebuilt replica must take seconds, and a snapshot must not hold up requests.

## Options

The first two rows use planning figures (6 µs for a row in an LSM, 1 µs for an update in a Go map of 20 million entries), and were not built.

| Option | Cost of an operation | Snapshot |
| --- | --- | --- |
| Rows in an LSM | Two rows: 12 µs on each replica | Cheap |
| Go maps | Two or three updates: 2 to 3 µs | A copy or an iteration under the lock; a restore inserts every entry |
| **Paged tables without pointers** | 0.9 to 1.1 µs, measured | Copy-on-write |

## Result

For one shard of 1.25 million accounts (177 MB): capture 0.11 ms, encoding 55 ms, restore 230 ms. Pages are copied only while a snapshot
is alive. The same snapshots serve the audit, the state hash, statements and backup, all off the apply goroutine.

- Hash indexes are not stored. Rebuilding them on restore lets each process use a random seed, which matters because a payer chooses the
  IDs of its payees. It also keeps the index out of copy-on-write, where random writes would copy all of it.
- The state hash is the checksum of the snapshot. A running hash over rows would cost time on every write, and would not notice memory
  that changed behind the ledger's back.
- Restore was bound by page faults, not by copying. A new index was read before it was written, so each page mapped the zero page, faulted
  again and caused a TLB shootdown. Writing first (`allocateWritable`) took one broker with 20 million accounts, on 8 threads, from 9.3 s
  and 46 CPU-seconds to between 2.6 and 4.0 s and 11 to 14 CPU-seconds.

The price is memory that grows with history: a deposit reference takes 80 to 100 bytes for good, so monthly allowances for 20 million
accounts add about 2 GB a month to each replica. Expiring references, or moving old ones to disk, is not built.
