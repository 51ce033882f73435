# A restore changes no account

## Problem

The archives of the shards end at different times, so the two sides of a chain can disagree. Release 0.5.0 repaired that in two ways, and four known wrong answers came from them.

- It refunded the tokens that a payer had settled and whose redemption was lost. A refund had to undo a use that chargebacks, top-ups and corrections had already built on. Four rounds of fixes added tracking to the settlement, the timelines and the events, and [K281](../bugs/K281-refund-after-a-chargeback-changes-class.md) and [K284](../bugs/K284-chargebacks-after-a-restore.md) remained. A refund could also repay a debt without an event.
- It told lost chains by the order of their numbers, which only clocks provide ([K8](../bugs/K8-two-overrides-one-generation.md), [K265](../bugs/K265-rolled-back-disks-repeat-chain-ids.md)).

It also needed the entries after a consistent cut. After a gap or damage it had none, and the audit then stopped comparing shards for good.

## Options

| Option | Verdict |
| --- | --- |
| Restore to a consistent cut | If one shard loses 10 ms and the others serve for two more hours, the cut drops those two hours |
| Keep the refunds, and fix the remaining cases | The fix of K281 was reverted after two regressions, and K284 needs an order of opens that the state does not record |
| Close every open chain | Honest uploaders lose up to a minute of tokens |
| A new key for the restore, without fingerprints | Rolled-back disks have the same key as the surviving chains. This is the planted bug of the seeded test, which fails at seed 0 |
| **Compare the final states, copy a fingerprint of each surviving escrow, and write the difference off** | A payer stays charged for tokens that it has really received. The platform bears a signed difference |

`AlignShards` reads no entries, so each shard is replayed by itself, and any snapshot or disk is a valid input. The leader checks the fingerprint, because a logged claim has no payer and no length.
The ledger itself checks only that the chain is listed. The list never changes between the restore and the seal, so the leader reads it without a lock.

The flows between two shards have no classes, but the liability has. So each pair stores its difference for the audit, and shard 0 stores the cluster's difference by class. The audit checks that the two agree.
The prototype lowered `redeemed` and the fees instead, which would have made the fees of a period wrong.

States that 0.5.0's restores wrote still hold refunds in their timelines, so the code that replays those stays. `TestRefundsOfEarlierRestoresReplayAsTheyRan` pins 98 such states.

## Wrong guesses

- The design took a chain's final index only from the outbox. That refunds the payer in full whenever its shard has acknowledged the settlement after the end of its archive, which is the ordinary case, and which 0.5.0 had right.
  The restore now also reads the index that the payee's shard keeps for 5 minutes after a final redemption. Beyond that time, or after a seal, the platform pays.
- The first plan reset the mark of an unfunded chain to 0, so that it would answer `chain_lost`. A second restore, with an older state of the payer's shard, would then have credited its tokens again. The chain is closed instead.
- The running cluster was to announce the new generation. Until then, the first number of an earlier override would have refused new chains. The restore now applies the announcements itself, and leaves only the items that change accounts.

## Two payees with one escrow

Two histories can give one payer the same chain ID, price, length and class for two payees of one shard. This is not inherent: the payer's shard could store more of the payee.

| Option | Such chains that share an escrow | Abandoned chain, at 3, 14 and 30% abandoned | Log for each operation | `BenchmarkApply`, batches of 1,024 |
| --- | --- | --- | --- | --- |
| **The payee's bucket, which the record already has** | 1 in 16, or all if the bucket's counter was full | 30.4, 26.9, 25.0 bytes | 56.3 bytes | 742, 648, 607 ns |
| [4 bytes of the payee in each open and record](../../experiments/payeedigest/README.md) | 1 in 2^32 | 34.6, 33.8, 31.7 bytes | 58.3 bytes | 746, 654, 674 ns |

The runs alternated on an overloaded host, so the times show no difference. The digest refuses the discarded chain, but exceeds the tested limit of 32 bytes, and needs new encodings of the open and of the stored records.
Packing it into the record's 24 unused bits would save the memory, and was not built. A random skip of chain numbers at each change of leader would defeat the ordered skip that protects disks which keep serving after a rollback.

The bucket was chosen. The case needs a rollback of all disks together with their clocks, or over 1,024 chains a second between two shards, and then a restore. No credit is created, and the payer pays only for tokens that it has revealed.
One of the two payees loses tokens with either option, and the digest only decides which. `TestTwoPayeesOfOneBucketShareOneEscrow` asserts that bound.

## The offline audit

The audit compared the shards at the last cut even if a downloaded snapshot was ahead of the other shards' entries, and reported false violations. It now compares them only after a complete fetch, and otherwise says that it has not.
It also passed copies that `restore` refused, because it read only the history files of the archive's catalog, and a restore reads those that its last snapshot lists. It now repeats the restore's replay, and reads those too.

A `shard_count` that differed from the archive's made `restore` panic or write unusable disks. With a lower count, `backup` and `period export` silently omitted shards, so each request for a shard now carries the caller's count.

## Time

`restore` ran once for each row, on 24 cores of a host with a load average of 77 to 122. The archive had 20 million accounts with one recent deposit each, 16 shards and no open chain, and the cluster had one broker.

| Change | Seconds |
| --- | --- |
| Each shard is replayed by itself, concurrently | 114 |
| History files are verified by their checksums and copied as they are, and the shards of a disk are prepared concurrently | 47 |
| References are claimed again, and the generation is started, on all shards concurrently | 24 |

That archive has only one day of history. A cluster keeps 100 days, projected at 23 GB, which each restored replica receives. `BenchmarkCopyTo` copies a file at 194 to 302 MB/s on one core, and at 42 to 54 MB/s while it was decoded and encoded.
So the disks and the network limit such a restore, which was not run.

`BenchmarkAlignShards` took 0.43 s for two shards with 875,000 open chains each. Looking up a chain from before the restore took 1.3 µs, at the leader and again in `Apply`. Later chains need no lookup.

## Tests

`TestSeededRestoresChangeNoAccountAndCreateNoLaterCredit` runs one to three restores from arbitrary prefixes, with discarded branches, overrides of version 4, and shards whose archives end before an earlier restore.
6,000 seeds passed, with 226,528 surviving chains, 36,152 conflicts with a survivor, and 7,688 positive and 2,064 negative write-offs.
`TestSeededHistoriesMatchTheOracleAcrossARestore` passed 600 seeds of 40 histories.
