# Batches, their reversal and limits on issued credit

## Problem

A tester (a model) credited the equivalent of $10 million with one billing token, and nothing warned of it. Undoing a wrong file of a million rows needed a script,
which had to know which rows had been duplicates and what each top-up had credited. Only the ledger knows both.

## Where a batch's rows are kept

| Option | Verdict |
| --- | --- |
| The command reads the file again, and sends adjustments | It cannot tell its own rows from those of an earlier file, and needs the file |
| A table in memory | 20 bytes or more for each row, so 400 MB a month at 20 million accounts |
| The history's items | They end after 100 days and can have gaps, so a reversal would not be exact |
| A batch number in the deposit's record | The record has no spare field, and its spilled form is released |
| **A third table that spills with the references** | Chosen. It takes 20 bytes of disk for each row, and is not indexed. Repair, backup and restore already handle spills |

The state keeps only each batch's totals and its range of spills. A reversal first closes the batch in every shard, so its rows are then fixed, and the index of a spill is a stable cursor.
The amount comes from the deposit's record, and the audit compares the sum of those amounts with what the import counted.

The ID is a hash of the parsed rows. A random one would split an interrupted and repeated import into two batches, and a name that the operator chooses would be free text that no erasure reaches.

A reversed reference stays used. Freeing it would suit the corrected file, but a late repeat of the wrong file could then credit again, and lots and chargeback histories are keyed by the reference.
A repeat answers `reversed` and not `duplicate`, or a corrected file would report its unchanged rows as deposited although they have been taken back.

## A chargeback after a reversal

We first assumed that nothing was needed, since a correction and a chargeback take a deposit once. That holds only if the account has no other deposits. With 500 of other cash, a deposit of 300 was
reversed and then charged back, and the account kept 200. The replay does not know which deposit an adjustment was for.

| Option | Result |
| --- | --- |
| Charge the reversal's shortfall | Built. The model test found on many seeds that it takes credit twice, because a shortfall can be what an earlier correction took |
| Omit the deposit and its reversal from the replay | Exact for cash by our reasoning, but negative for an allowance with a later top-up. It would also extend the replay |
| Replay, capped at what the reversal left | By our reasoning, the history then gets the excess back as an addition, and a later chargeback of another deposit takes too little |
| **Take nothing, and report the rest as shortfall** | Chosen. [Billing states the total](billing-states-the-total.md), up to what the reversal has left |

In the other order, the reversal skips the row. It also skips an expired deposit, because a negative adjustment would take other promo in its place.

## A daily limit across shards

Only the last option was built.

| Option | Verdict |
| --- | --- |
| An equal part for each shard | With 16 shards, one deposit of a tenth of the limit is refused on an empty day |
| Read all shards, then send | Concurrent requests can each use the whole rest |
| Reserve at shard 0 | Every deposit needs another round and that shard. Duplicates and top-ups must return what they did not use, also after a crash |
| **Equal parts, which shards lend each other** | Exact, and the usual deposit needs no further message |

Loans are cumulative totals, so any step can be repeated or abandoned. The shard makes the final refusal itself, from a lower bound on what the others have issued. If the broker made it, another
attempt of the same call could be applied in between. A lower limit or a restore can leave a shard above its part, so every shard then waits for a plan that covers the excess.

The first version abandoned a plan whose loan fell short. The generative test showed that it then never ends: a shard cannot lend quota whose receipt an interrupted plan has not sent. Receipts are now always sent,
and say whether the excess is covered.

The limits are settings, which already have the operator's role, call IDs, a copy in each shard and a rule for restores. A new cluster is recognized by a shard without entries, so `chunkpay.toml` is unchanged.

## Measured

`scripts/time-month-end.sh` with a million accounts, three brokers and the command on 6 cores of a busy virtual AMD EPYC host. The runs alternate. A run has two month ends, each with an import, a close, an export and the invoices.

| Seconds, in the order of the runs | 0.5.0 | With batches |
| --- | --- | --- |
| Both month ends | 42.3, 37.2, 39.3 | 41.2, 38.7, 40.2 |
| Their two imports | 19.5, 16.8, 17.8 | 19.9, 18.0, 18.7 |
| A wrong file is stopped by `--expected-total` | | 1.7, 1.3, 1.2 |
| Its reversal, after which the audit has the earlier balances | | 13.5, 12.0, 13.4 |
| A repeat of the reversal | | 7.2, 7.6, 7.7 |

Those runs include a shortcut for plain fields in the CSV reader, whose checks were a sixth of its profile. It was not timed by itself.

The imports were 2 to 7% slower. Lookups wait for the files of the last spill, which were synced in turn, and there are now three. In a later series of only the two imports, they took 13.4 and 14.3 s with 0.5.0,
16.2 and 15.7 s with batches, 14.0 and 14.6 s with concurrent writes, and 14.0 and 15.7 s with 10 requests in flight as well. The concurrent writes were kept. Other load spoiled the third round,
in which 0.5.0 ran first and took 14.8 s, and the others 22.6 to 26.5 s.

With a daily limit that half of a file of 300,000 rows reached, the import credited exactly the limit in 6.7 s. A file of 100,000 rows for two accounts, which needed the quota of all shards, took 2.3 s.
The effect of a reversal on the latency of payments was not measured. It sends about 16,000 adjustments to one shard at a time.

Of 133 variants of two sample files, those that only changed the saving kept their batch ID or were refused with the cause. The exception is decomposed Unicode, which makes an account's name another one,
since a login subject is compared byte for byte.

A last alternating series, of commit 24c440f3 on 8 cores of its own, took 31.7, 30.6 and 31.1 s for both month ends. Release 0.5.0 took 32.4, 29.6 and 29.9 s. The median is 4% higher, and within that release's range.
