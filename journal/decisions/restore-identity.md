# Telling restores apart, and the packed grant

## Problem

A restore puts a random 13-bit incarnation above the 40 bits of each chain's number. A session stores each grant in 64 bits, which leave 49 for the sequence. So
after 97% of restores, a retried open returned another chain ID, or a negative number that was read as a code such as 249. Each feature had its own
tests, and none retried an open after a restore. Besides, one pair of restores in 8,191 drew the same incarnation and accepted each other's chains.

## The packed grant

| Option | Verdict |
| --- | --- |
| Widen the session row | 16 more bytes for each session and a migration, and stored rows stay truncated |
| Pack only the low 40 bits | It changes the state, so it would wait for the last broker's upgrade |
| **Keep the stored bits, and take the upper ones from the stream's next sequence** | No change of state, so it also repairs sessions that release 0.3 stored |

The first guess was that a stored negative number is ambiguous. It is not: a refusal has bits 8 to 14 set, which would be a length of at least 8,128, and the limit is
4,096. A constant expression fails to compile if that limit rises too far.

## Two restores

| Option | Chance that one accepts the other's chain |
| --- | --- |
| More bits of incarnation | Sequences are JSON numbers and end at 2^53. 21 bits would leave only 2^32 chains for each pair of shards |
| A random first sequence, with a window of acceptance | About 2^-21 with a window of 2^32. A narrower one could refuse honest chains during a partition |
| A random step of the generation as well | About 64 times less, and it uses up 16 bits in a thousand restores |
| A new field in the terms | None, but viewers of release 0.3 could not verify a commitment |
| **A MAC key for each restore, derived from 128 random bits** | 2^-128, with no change on the wire |

The broker selects the key by the chain's generation, so surviving chains keep theirs. A cluster that was never restored skips the look-up. The incarnation stays, only so
that a foreign chain answers `chain_lost` and not `bad_tag`. Two restores that release 0.3 has made can still collide with each other.

## Other narrow fields in the ledger

| Field | Result |
| --- | --- |
| A chain's number, 40 bits | It carried into the incarnation, and honest chains then answered `chain_lost`. Now `overflow` |
| The total of shortfalls | 9,224 adjustments of the largest amount made it negative. Now `overflow` |
| A table's row count in a snapshot | It was cut to 32 bits. Now refused |
| A claim's 32-bit fingerprint of its account | Kept. It misses one reuse of a reference in 2^32, by the trusted billing system |
| The spend window's number, modulo 256 | Kept. It only delays the reset of a limit |
| Lengths, marks, seal delays, payee counters, seconds of quality | Bounded by validation before the conversion |
| Row indexes, periods, session reuse counts and the metadata version, 32 bits each | Kept. Each needs 4 billion operations of its kind on one shard or row |

## Why bench saw nothing

It counted only refused tokens that a payee submitted. With the fault planted again, the refusals that it printed were payers' cancellations, at index 0. Every refusal of an
unmodified client now counts, unless a correct ledger can give it. The planted fault then failed 3 of 3 runs of `bench`, the history checker, and 12 of 12 seeds of the model test.

## Cost

Thread CPU time for each operation of `BenchmarkApply`, three runs side by side on a saturated host, with all changes of ledger version 3:

| Batch | Release 0.3 | Now |
| --- | --- | --- |
| 64 | 1,132, 1,269, 1,140 ns | 1,015, 1,296, 1,211 ns |
| 1,024 | 1,062, 1,066, 1,017 ns | 965, 1,101, 953 ns |

The difference is within the noise, which was about 10%.
