# History that outlasts the feed

## Problem

Statements came only from the archive, which derived them from entries. The brokers' feed holds about 90 s at the peak. After a longer
outage of the backup, a deposit and a spend of equal size vanished from a statement, and nothing said so. Three more faults had the same
root, that absence left no trace: a damaged or deleted archive file looked like the end of the archive, two restores from copies of one
archive could not tell each other's chains apart, and an audit showed 0 for a loss that it could not see.

## Where the irreplaceable part lives

| Option | Why not |
| --- | --- |
| A feed of a day | 82 GB for each hour at the peak, on every broker |
| Daily rows in the ledger's tables | 90 days of 5 million active accounts are about 20 GB of memory on each replica, and in every snapshot |
| Differences of daily snapshots | Free on the hot path, but balances give neither fees nor refunds, and no single deposit |
| A local database on each broker, fed by the observer | A replica that catches up from a snapshot has a hole, and the database needs its own crash consistency with the log |
| **The open day in the snapshot, closed days in files that all replicas derive alike** | |

The open segment is as durable as the ledger, because it is in the same snapshot. Boundaries depend only on entries (the UTC day, 65,536
items, a new generation), so every replica and the archive name the same files, and a missing one is fetched by name. The state is a
trailer after the ledger's checksum. The released reader stops at that checksum, so no version gate is needed, and a snapshot without a
trailer simply starts the history there, with a reported gap.

Each record holds the account's closing total. Without it, a gap in the middle would have shifted every earlier day's total.

Retention on brokers counts distinct days instead of comparing with the clock. One entry from a leader whose clock was 300 days ahead
would otherwise have deleted all files.

Recording costs 70 ns for each redemption or settlement with 312,500 active accounts in the shard (`BenchmarkRecordEvent`, busy host,
including the benchmark's own cache miss). Additions are batched by 128, so that their two cache misses overlap. A broker's profile under
`bench ledger` then showed 3.9% for recording and, unexpectedly, 6.4% for encoding the rows as varints in every snapshot. They are now
written as a memory image. Hash tags in the index, added at the same time, did not change the benchmark (67 to 78 ns). The items had the same
fault, and as structs with strings they raised the garbage collector's share from 0.5 to 2.9%; they are now kept encoded. What remains is 3.6% for
the totals, mostly two cache misses for each redemption or settlement. [ledger-apply-cost.md](ledger-apply-cost.md) later replaced that table
and its benchmark, and lowered the item limit of small shards.

## Damage

A hash chain detects a changed entry, but not a missing end. Each shard now has an inventory, written after each fetch, and a catalog of
its history. A replay continues past damage and collects it, and each command decides: the audit fails, a restore fails only if it did not
reach the recorded end, and the backup starts a new timeline. Twelve seeds of the damage test found two places that no checksum covered:
the generation in a feed record, and the letter case of the JSON keys around a checksum. Neither lost data; both are now reported.

The default retention of 48 hours does not apply to an archive of 0.2.0, whose owner was told that nothing is deleted.

## Two restores

| Option | Why not |
| --- | --- |
| A generation from the clock | 16 bits give hours at best, and two restores can be seconds apart |
| A random generation | Generations must rise, and a higher one from the lost history would be accepted |
| Sequences that start at the wall time | Wrong with a clock that is behind, and the refusal would be `expired` |
| **A random incarnation in the upper bits of the sequence** | Two restores collide once in 8,191 |

It needs no stored field, since a shard's own next sequence carries it. The first version used 20 bits, up to 2^64. That was wrong:
sequences are JSON numbers in the HTTP API, and must stay below 2^53.

Not solved: two overrides of one shard from different old disks choose the same generation, if no surviving shard has heard of the first.
