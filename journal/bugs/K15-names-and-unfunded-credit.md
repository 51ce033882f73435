# K15: a planned restore lost names, and a restore leaves unfunded credit

A review by a model listed both, and a tester, which is a model, showed them on real processes.

## Names: fixed

Entries hold no names, so that an erasure can remove them. Only the periodic summary fetched the file of names, every 5 to 60 s, and a stop did not. After a planned restore the export
of a bill credit therefore had `id:…` for the account.

`backup --follow` now fetches and summarizes once more when it stops, and a planned restore stops it before the brokers. It gives up after 10 s if no leader answers ([K198](K198-planned-restore-after-a-hung-leader.md)). The shortest interval
between summaries is 2 s in place of 5, which narrows the loss in an unplanned restore. The cost is a stop that takes up to a minute under load.
`TestStoppedBackupHasTheLatestNames` shows it, and the tester's script passes.

## Unfunded credit: no complete fix exists

If the payee's shard keeps a redemption and the payer's shard loses the chain's open, the accounts hold more than was deposited. There are three ways to balance that:

| Way | Why not |
| --- | --- |
| Take the credit back | Acknowledged credit is never reversed. `restore --stop-at-cut` does this on request |
| Debit the payer again | The entry of a redemption does not name the payer, and the deposit that funded the chain may be lost too. A payer is never debited more than its funded balance |
| Let the platform pay | This is what `restore` does: it takes `unfunded_credit` from the fees, and prints the sum |

A second review by a model checked this. To name the payer in each redemption would cover the testers' case, in which the deposit survives, but not the general one: if the deposit is lost with the open, no debit is funded,
so either acknowledged credit is reversed or the accounts hold more than the surviving deposits. An override cannot even take the sum from the fees,
because it reconciles nothing while the other shards serve. Its audit reports the sum as `unfunded_credit`.

**Attempt.** The partial fix was built and discarded. Each claim carried the payer from its terms, and the restore debited that payer if its available credit in the chain's class covered the redemption. No way without that field was found:
a chain's ID names only shards and a sequence, and the one entry that links it to the payer is the lost open.

| Check | Result |
| --- | --- |
| The script with a restore, and `TestRestoreLeavesNoCreditWithoutAPayer` | No unfunded credit |
| The script with an override | Still fails, with 720 micro-credits more than was deposited |
| Log size in `BenchmarkApply` | 64.3 bytes for each operation in place of 56.3, with batches of 1,024. The host was too busy to compare times |
| `TestStoredLogsReplayToTheSameStateAndUpgrade` | Fails, because the attempt changed the encoding of the existing operation |

The last failure is not inherent. A release would need a second kind of redemption that leaders write only at version 4, and that was not built: it changes the path of every payment and the rolling upgrade, and leaves the override and a lost deposit as they are.
So a fix for a restore in which the payer's credit survives is possible, and is missing.

The writes are gone from every disk and from the archive, which is outside the fault model. The two scripts that expect no such credit still fail, and `TestRestoreLeavesNoCreditWithoutAPayer` is marked as an expected failure.

## A limit since 0.6.0

[A restore changes no account](../decisions/restore-changes-no-account.md) books this credit as `restore_write_off`, which the audit and the period report show, and leaves the fees alone. The override and `--stop-at-cut` are removed.
[The manual](../../docs/backup-and-restore.md#the-write-off) states the bound. `TestRestoreWritesOffARedemptionWithoutItsOpen` asserts the amount, and the seeded restores assert that it does not grow afterwards.
