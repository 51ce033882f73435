# K265: rolled-back disks repeated the IDs of archived chains

**Found by** a tester, which is a model, on real processes.

**Symptom.** All disks were rolled back, the backup refused them, and the cluster was restored as the manual says. Chains that had been opened after the rollback were credited with 5,760 against an escrow of 800,
and as many archived chains answered `already_final`. The audit had violations from then on, so every later restore failed too.

## Cause

The rolled-back shards issued the next chain numbers of their disks, which the archived history had used, under the same key. A restore refuses only the numbers beyond the archive's, and the payee's shard does not know a chain's terms.

## Fix

A leader whose entry follows the previous one by more than 3 s adds the operation `skip_chain_numbers` of ledger version 4. It raises the next number to that of the time, as an override does ([K8](K8-two-overrides-one-generation.md)).
A restart on earlier disks leaves such a pause, so its chains are beyond the archive's, and a restore answers `chain_lost`. It is an operation, and no rule of the ledger, so that a stored log replays as it ran.

Three places had assumed numbers without gaps:

- An epoch with shorter windows is closed chain by chain behind a longer one, and would have allocated blocks for billions of skipped numbers. It now closes only the first and the last block of a run of over 65,536 numbers without a redemption. A real chain between those keeps its escrow until the longer epoch's seal.
  The first version looked for such a run only at the start of each tick. A tester of the fix showed that it then never found one after a redeemed chain, since each tick created the block in which the next began: an idle broker grew by 104 MiB in a minute.
  The check now precedes the creation of each block. `TestShorterWindowsPassSkippedChainNumbersAfterAUsedBlock` fails without that, and the tester's script passes.
- The settlement of a skipped number would have been booked to the shard's first account, and that account named as its payer.
- Skipped numbers alone would have made an epoch, whose seal `--retire-key` awaits.

`restore --accept-data-loss` now also restores a ledger that fails its audit, and prints the violations as damage. Otherwise one such credit would leave a cluster without a usable backup.

| Option | Verdict |
| --- | --- |
| The restore closes all open chains if the backup has seen a rollback | Honest uploaders lose their tokens, and a stopped backup sees nothing |
| A fixed step at each restart | The archived history takes the same step when it restarts from the copied disks |
| The backup tells the brokers to stop | Chains are opened before it can |

**Cost.** One operation after each outage of a shard, and gaps in the chain numbers, which reach 11 digits.

## What remains

The order of the two histories comes only from the clock. If the clocks return to the time of the disks, the restart cannot be told from the first one on those disks, whose chains the archive has, so it may choose the same numbers.
The numbers also overlap after more than 1,024 chains a second between two shards, on average since their last pause, and for a chain that is opened before the leader's clock is confirmed. A shard below version 4 behaves as released.
`TestChainOfDisksThatAreRolledBackWithTheirClocksIsLost` is expected to fail.

A prototype added a random step of up to 12 days to each skip, and its test skipped at the restart without a pause too. It failed, and was discarded: the lost chain was still credited in 1 of 6 runs with the clocks set back,
and now also in 4 of 6 with correct clocks. A restore refuses only the numbers beyond the archive's, and two restarts of the same disks at the same time cannot know which is the second, so no choice of numbers orders them.
A restore that also announced the skipped ranges as lost would need no order. That takes a new settlement item and a list of ranges in each snapshot, and was not built, so a fix is not proved impossible.

If the operator keeps the rolled-back disks with `backup --accept-data-loss`, no restore tells the shards which chains are lost. A tester once saw such a chain credited without escrow, and the audit report it. That is outside the fault model, as before, and was not changed.

## Tests

`TestRestoreAfterARollbackRefusesTheChainsOfTheRolledBackDisks`, with real processes, fails without the fix. `TestChainOfRolledBackDisksIsLostAfterARestore`, `TestSkippedChainNumbersChangeNoPayment`, `TestSettlementOfASkippedNumberChangesNoAccount`,
`TestShorterWindowsPassSkippedChainNumbers` and the model cover the ledger, and `TestUnbalancedLedgerIsRestoredOnlyWithItsViolations` the restore. The tester's script passes.

## Ended in 0.6.0

[A restore changes no account](../decisions/restore-changes-no-account.md) replaces the order of chain numbers by a fingerprint of each surviving escrow, so no clock is involved. `TestChainOfDisksThatAreRolledBackWithTheirClocksIsLost` now asserts `chain_lost`,
and `TestLeaderRefusesAnAuthenticChainWithTheIDOfASurvivor` shows it on real processes. Two chains that differ only in their payees can still share one escrow, but are never credited beyond it.
