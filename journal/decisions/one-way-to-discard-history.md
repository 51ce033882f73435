# One way to discard history

## The problem

Release 0.5.0 had three ways to discard acknowledged writes: `broker override`, a restore with its abandonment, and `backup --accept-data-loss`. Each needed its own answer to "is this node from the
current history?". There were the restore in the ALPN name, a request header, a response header, a token's claim, its audience, the table `[override]` with its header and claim, generations in leadership packets, and `override_generation` with a call
that read it. 35 entries under `bugs/` mention an override or an abandoned restore. [K257](../bugs/K257-disks-return-after-an-override.md) stayed open, because an override changed one shard while its old disks kept the cluster's identity.

## The design

History is discarded only by `restore`: offline, for all shards, under a new identity. `config.Restore` is that identity, and `Compare` its only comparison. A node sends it in its ALPN name, and an admin caller in its token.
`backup --from-disk` puts what stopped brokers have into an archive, so the restore also serves where the override did. The removal took 924 lines out of the product and added 172. The import and the export have about 1,150.

| Choice | Rejected | Why |
| --- | --- | --- |
| The disks answer the archive as a leader would (`archive.Source`) | Start brokers on them, and run a backup | That changes the disks, and a minority elects nobody |
| | A restore that reads disks itself | It would be a second reader with its own handling of notes, names, gaps and rollbacks, and the archive would lack those entries |
| Restored brokers refuse earlier tokens | Accept them, as 0.5.0 did | Its holder then never has to replace one, and hosts that missed the restore acknowledge its writes. Billing now stops at each restore until it has a new token |
| Restored brokers serve earlier gateways | Equality for all | Payments would wait for every gateway's bundle, and an autoscaled image would stay refused. It would not keep such a gateway from the old hosts |
| A broker stops only for a majority of later brokers | For one | One broker with a wrong file would stop a healthy cluster |
| The response header `Chunkpay-Restore` stays | Delete it | In a restored cluster, a backup of 0.5.0 takes no response without it, and runs during the upgrade |
| `export-disk` | `tar` | The container image has none, and a copy cannot show that its broker was running. Its first and last file reveal a stream that ended early, which would pass for an older disk |

**Which entries.** With a majority of the newest membership's voters, the import takes the whole log that an election would choose. Otherwise it takes the highest commit index. The end of a disk's feed
also proves a commit, since a broker applies an entry before it stores that index, so the import continues to there. The most recent log would be wrong for a minority: of two survivors among five, it can lack an entry that the other knows to be committed.
Every other replica is replayed too, and compared by its hash or its [writer IDs](writer-ids.md).

## Wrong guesses

- **Half of the voters are enough,** because they meet every quorum. The simulation refuted that at seeds 117, 221 and 237: one of two voters adopts the promotion of a third as soon as it has stored it, and those two then commit without the other. The rule is a strict majority.
- **A membership change in the log must be checked too.** That caught cases only under the first guess. With a strict majority, its removal passed 2,000 seeds, and it could only turn a true majority into a minority. It is deleted.
- **The fault test can ignore unanswered writes.** An imported log can hold one, and the sums were then off by its amount in two runs. The test now repeats them.

## Tests

Before each fault, the simulation selects a log from every subset of the intact disks. In 3,000 seeds, that was 3.3 million complete and 3.6 million partial logs, with no violation. Its two planted bugs are caught at seeds 6 and 3.
`TestRestoreAfterTheLossOfAMajority` passed 24 seeds, whose shards were 25 times a majority, 53 times a minority, 17 times behind the archive and once on no disk, and 16 seeds with delayed log writes. An import that stops at a majority's commit index escaped most of its runs,
because a later write stores that index within milliseconds. Odd seeds therefore end with one deposit for each account. Seed 1 then caught that bug in four runs of four, and 12 seeds passed without it.

## Time

`scripts/measure-recovery.sh` runs the manual's commands with 20 million accounts, one deposit for each, 16 shards and four brokers. `bench ledger` offers 400,000 operations a second for a minute, and then two brokers and their disks are destroyed.
All hosts were directories on 24 cores of one machine, which other jobs overloaded. The archive's host had a real disk, and the other hosts had a tmpfs. No step waited for a network.

| Step | With a backup, at 9561ff30 | Load average | Without one, at 0709eede | Load average |
| --- | --- | --- | --- | --- |
| Stop the brokers and the backup, which waits 10 s for a leader | 17 s | 123 | 1 s | 40 |
| Copy two surviving disks, 13 GB | 19 s | 127 | 11 s | 39 |
| Import them | 16 s | 120 | 19 s | 40 |
| `restore` | 75 s | 115 | 46 s | 50 |
| Fetch the restored disks | 34 s | 92 | 29 s | 38 |
| Send the bundles | 64 s | 83 | 32 s | 35 |
| Start the backup, `status` and `audit` | 5 s | 82 | 4 s | 35 |
| Deposit, open and redeem | 3 s | 82 | 2 s | 34 |
| **From the failure** | **254 s** | | **162 s** | |

Each was run once. The totals include 21 s and 18 s in which the script measured and deleted copies. In both runs the audit was balanced with all 48 replicas, the deposited cash was exact, and the last million deposits were duplicates.

Two changes came from the first run at 2 million accounts. The manual now sends the bundles in parallel. `klauspost/compress` replaces the standard gzip in them: for a disk of 525 MB, in three alternating runs,
`bundle` took 3.0 to 3.3 s instead of 4.4 to 4.8 s, and `join` 2.0 to 2.6 s instead of 2.9 to 3.7 s, at the same size.

**What these runs lack.** The restored disks had 20 GB, and the last three large steps grow with that. A cluster with 100 days of history and a year of references is projected to have about 160 GB, which would miss 5 minutes.
The runs also had fewer than 100,000 open chains. Payments need no history, so the next step is to start the brokers without it and let them fetch it from the archive. The disks could also go from the archive's host to the brokers without the operator's machine.
