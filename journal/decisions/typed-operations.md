# One definition for each ledger operation

## Problem

An operation was a `Batch` method, a case of a union struct, a `wire.Command` kind and an admin type. `Freeze` touched 11 files and `Spend` 17. Two
comparisons of enum values decided whether an operation had an account and whether it was a read, so a new command kind was acknowledged with no effect.

## Options

| Option | Verdict |
| --- | --- |
| Keep the union struct, and add a table of kinds | It removes the comparisons, but `flag` and `number` keep meaning different things for each kind |
| A code generator | It would be as fast as the union, but adds a build step for about 30 small types. Not built |
| **One struct for each kind behind an interface, with pools for decoding** | No allocation. It costs three indirect calls for each operation |
| A typed result for each kind | Rejected: results are an arena that one entry reuses. Rare results travel as an encoded `Record` |

Opens and redemptions keep their own stages in the broker, because their hashes and signatures are computed for a whole round at once.

## Upgrading one broker at a time

The audit compares hashes of snapshots, so a new broker must write the old bytes until all are new. Each shard therefore has a version, which an operation
raises. A setting that an operator switches was the alternative; it allows a rollback, but leaves the fixes off by default. Leaders add the operation by themselves
once every member has answered that it supports the version. `op.Command` is the old form of a request, and serves only until then. A log that
c3204ff wrote is pinned with its hash after every entry.

## Measurements

The host had a load average of 10 to 60, so only large differences mean anything. Runs alternated.

| Nanoseconds in `Apply`, median and range of 5 | c3204ff | Now | Now, sessions named by the client |
| --- | --- | --- | --- |
| Batches of 8 | 554 (453 to 648) | 628 (539 to 733) | 879 (694 to 932) |
| Batches of 64 | 415 (318 to 468) | 419 (365 to 445) | 618 (515 to 670) |
| Batches of 1,024 | 469 (387 to 511) | 507 (411 to 551) | 643 (547 to 729) |
| A claim and a deposit | 446 (420 to 526) | 588 (396 to 601) | |

`bench ledger --accounts 200000 --rate 300000` gave 267, 363 and 281 thousand operations for each core-second in the commit before the change, and 305, 292
and 257 thousand with it. In a profile, decoding and dispatch take under 4% of a broker's time.

A session that its client named needs the account's row, its list of sessions and their names, where an issued one is a row index. A direct-mapped
cache from name to row was meant to remove two of those cache misses. It gave 570, 544 and 646 ns against 635, 660 and 495 ns for batches of 1,024, and was
slower for batches of 8, so it was removed.
