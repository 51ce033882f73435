# Review of the restores, the import and the writer IDs

The reviewer is a model that wrote none of this code. It reviewed [the restore that changes no account](restore-changes-no-account.md),
[the one way to discard history](one-way-to-discard-history.md) and [the writer IDs](writer-ids.md).

## Method

A script compared every function in the tests of a9407ab8 with those of 9fe83fb7, in `internal/{ledger,storage,replica,rpc,config}` and `test/{process,history,simulation,minting,overload}`.
It found 62 deleted tests. The tables cover the deleted and changed tests that concern these three designs. A planted bug was a build overlay.

## The expected failures

| Bug | Replacement | Planted bug | Verdict |
| --- | --- | --- | --- |
| K8 | `TestChainOfAnUnknownRestoreIsLostAfterAClockStep`, `TestChainOfAnUnknownOverrideIsLostAfterAClockStepAndARestore` | No list of survivors: **missed** | **Was looser.** The lost chain was refused by the order of its number. The numbers now pass it, and the test catches the bug. A cluster that 0.5.0 overrode twice keeps K8 for those chains until their seal or a restore |
| K77 without a pause | `TestStoppedBackupNoticesARollbackAtAnyVersionAndTime`, and the seeded test | Writers are not compared: caught | As strict |
| K77 before the upgrade | The same table, and `TestOnlyAGapThatStartsBeforeTheUpgradeIsUnverified` | Segments are not compared: caught | **Was looser,** and is partly inherent; see below |
| K257 | `TestReturningMajorityAcknowledgesNoWriteOfARecoveredCaller` | Restored brokers accept an earlier token: caught | As strict for every caller that has used the recovered ledger. A caller that has not is K70, whose bound has a test and is in the manual |
| K265 | The same test, asserting `chain_lost` | No list of survivors: caught | Stricter |
| K281 | `TestRestoreKeepsWhatAChargebackTookFromTheOtherClass` | The restore takes a lost settlement back from the flows: caught | **Was looser.** Four histories had no directed case. They are back, with balances that were derived before the run, and pass |
| K282 | `TestLossOfARestoreEndsWithTheFirstConfirmedTime` | No confirmation: caught. The restore logs its host's time: **missed** | **Was looser** in that half. It now asserts the restored shard's time, and catches both |
| K284 | `TestChargebacksAfterARestoreChargeTheSettledTokensThatSpanSeveralLevels` | As for K281: caught | As strict: the same history, and an exact debt |
| K286 | The same test, with four pauses | No chain count: caught | Stricter |

## Other tests

| Tests | Verdict |
| --- | --- |
| The refunds of a restore (`restorerefund_test.go`, `restoreoracle_test.go`, two in `restore_test.go`) | Justified: the refund is removed. The seeded oracle covers the new rule, and 98 recorded states cover the replay of stored refunds |
| `TestRestoreRepeatsSettlementThatThePayerLacks` | An intended change: without the final index, the platform pays what 0.5.0 charged the payer. That holds for **every** acknowledged settlement in an archive of version 4, which no test or page said. Both do now |
| `TestRestoreOfUnevenArchives` | Narrowed by an intended change, to exempt chains whose close is lost. It still catches a restore in which no chain survives |
| K15, and the other tests of `archive/restore_test.go` | As strict or stricter: exact write-offs, and all totals compared |
| Renamed figures in `payment_test.go`, `generation_test.go` and `test/process` | As strict |
| The tests of `broker override`, of its table, and of an abandoned restore | Justified: the features are removed |
| `TestOverrideRestartsGroupFromOneSurvivor` | **Was looser.** Epochs remain for upgraded clusters, and nothing tested the return of a disk that was given up. `TestClusterThatTheReleaseRestoredAndOverrodeIsUpgraded` does now |
| `TestHostsOfTheReleaseThatMissedARestoreRefuseALaterToken` | **Was deleted,** although the token's audience changed. It is back, against 0.5.0, and passes |
| `TestHostsThatMissedARestoreServeNoCallerThatKnowsIt`, K70 | As strict: the refusal comes earlier, and the bound is asserted |
| The tests of forks that now use `followFork` | As strict for the archives that 0.5.0 wrote. The refusal has its own test |
| `TestShorterWindowsPassSkippedChainNumbersAfterAUsedBlock`, `TestOutagesAndClockStepsAreNoRollback` | As strict: pinned to version 4, with other tests for version 5 |
| The simulation's scenario of an override | Stricter: it disabled the checker, which now always runs |

## A gap that starts before version 5

The backup accepts such a gap with a warning. The question was whether that can hide a rollback which 0.5.0 refused.
`TestRollbackWithoutWritersIsRefusedOrWarnedOf` rolls back at versions 2 and 4, with random clock steps, pauses and later upgrades. In 180 seeds, every rollback at version 4 with a pause of over 3 s was refused, which is the rule of 0.5.0.
Every other one was refused, or warned of for each shard. So no case is silent.

By reading, one case has gone from a refusal to the warning: the archive ends before version 4, and the rolled-back disks reach version 4 before they pass its end.
That needs a backup which stays stopped from 0.4.0 until 0.6.0, so no rule was added for it.

## Counterexamples

| Case | Result |
| --- | --- |
| Disks of another restore are imported into an existing archive | **Lost data; fixed.** The import took them for a restore that the backup had missed. At the same generation, it switched the shards that had more entries, refused the others, and advised a restore without the disks, which then lacked the switched shards' writes. Now only the configured restore may discard entries, and only at a higher generation (`TestImportOfAnotherRestoreLeavesTheArchivedWrites`) |
| The archive's snapshot, entries or history are damaged, and the disks are current | The import repairs them (`TestImportReplacesTheDamagedFilesOfAnArchive`) |
| The archive is damaged, and ahead of the disks | By reading, the import adds nothing, and `restore` refuses. Its message now also advises an import into a new archive |
| Five replicas, with three emptied disks and damaged feeds | A minority, and nothing is lost (`TestImportOfFiveReplicasCountsNoEmptyDisk`) |
| An earlier or incomplete copy of a disk, or the disks that an override of 0.5.0 gave up | By reading, they can count as a majority, and the import prints "loses nothing". `restore` still prints the time of their last entry. The manual and the upgrade steps say not to use them. **Since changed:** the import prints the time that it has reached, and that it cannot tell such a copy |
| Two of five disks, with different uncommitted entries | By reading, only those of the selected disk are listed as left out. The printed time is right. **Since fixed** (`TestOmissionsCoverEveryDiskOfAMinority`) |

No code of the override or the refund was dead. Epochs, the clock rule for a single voter, `DiscardLostSpills` and the replay of refunds serve what 0.5.0 has stored, and their comments now say so.
