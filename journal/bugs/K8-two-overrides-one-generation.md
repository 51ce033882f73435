# K8: two overrides chose one generation

A review by a model predicted it, and a tester, which is a model, showed it. The first override's broker was lost before any other had learned of it. The second override, from another disk, also started generation 1.
A lost chain then had the ID of a new one, and was credited 1,000 tokens against an escrow of 10.

## Cause

The generation was the maximum that the surviving brokers knew, plus 1.

## Fix

`broker override` records the generation in `chunkpay.toml` before it sends the request, and passes it as `min_generation`. `restore` uses the same record. The stamps of the settings therefore rise too, so running gateways and the backup follow.

A random incarnation for each override, as a restore has, does not work: the other shards compare it with their own, and would answer `chain_lost` to honest chains.

The cost is that an override rewrites `chunkpay.toml`, which release 0.4 then refuses, and that brokers of 0.4 refuse the new field, so they need the command of their own release.

## An override that nothing remembers

An operator with another copy of `chunkpay.toml`, or a direct caller of the API, can still repeat a generation that no surviving disk knows. No choice of the number can prevent that. The second override sees the same disk
and the same file whether or not the first took place, and its generation would also have to be the higher one: a lost chain of a higher, unknown generation is credited like one whose shard has not been heard from yet.

| Option | Verdict |
| --- | --- |
| A random step of the generation, or a step by the broker's ID | Not ordered |
| A generation from the clock | 16 bits give steps of 80 minutes over ten years. A wider one changes the terms that released viewers verify |
| A random incarnation, or a MAC key, for each override | Independent of clocks. But no chain is redeemable before the announcement arrives, and a lost or skipped announcement would refuse honest chains for good |
| **The first chain number from the clock** | Ordered. If the clock is wrong, the ledger behaves as it did before |

From ledger version 4 on, an override numbers its chains from 1,024 times the seconds since 2026, and announces that number to every shard. A lower number answers `chain_lost`, in that generation and in any higher one that is not announced.
The number never falls from one generation to the next, so a clock that steps back refuses no funded chain. The offsets of the settlement streams jump too, or a shard that knew the first override would skip the announcement.

The same mistake was in the other direction. A shard that was overridden after it had acknowledged another's announcement never received it again, and credited that shard's lost chains. The announcements are now repeated with the epoch ends.

The cost is 8 bytes in a snapshot for each pair of shards and generation, and chain numbers: an override in 2027 skips 3% of the 2^40 of its generation, and from 2051 on 75%.

## What remains

The two ranges overlap if the second clock is behind the first override's last chain, or if the first override opened more than 1,024 chains a second between one pair of shards, on average until the second. With 16 shards that is 262,000 a second in all.
A shard below version 4 behaves as released. `TestChainOfAnUnknownOverrideIsLostAfterAClockStep` is expected to fail.

A prototype added a random step of up to 12 days to the time of the first number, so that equal clocks choose different numbers. It failed, and was discarded. The lost chain was credited in 5 of 6 runs after a clock step,
and `TestChainOfAnUnknownOverrideIsLost`, which passes without it, failed in all 6. A seventh run did not end, which was not traced.

No other choice of the first number can work either. A shard refuses only the numbers below it, so the second override must choose a higher one than the first. Take two overrides of one disk, with one file, at one reading of the clock,
and swap their order. Each sees the same in both runs, so each chooses the same, and in one run the second is not the higher. That proof covers only fixes that rely on the order. One that announces a random range of valid numbers,
and delays every redemption until the announcement, is not excluded. It was not built.

Gateways follow the second override's settings ([K192](K192-stale-settings-within-a-generation.md)), and the backup refuses it as a rollback ([K77](K77-backup-follows-a-rollback.md)) once it has archived the first.

## Tests

`TestTwoOverridesShareNoGeneration`, with a surviving disk, router, backup and cursor, and `TestSecondOverrideThroughTheAPIRefusesTheChainsOfTheFirst`, both with real processes. In the ledger,
`TestChainOfAnUnknownOverrideIsLost`, `TestOverriddenPayeeShardHearsOfLostChainsAgain` and `TestNoClockMakesAnOverrideRefuseAFundedChain`. The tester's script passes.

## Ended in 0.6.0

The override is removed, so every generation starts with a restore, whose chains have a random key. [A restore changes no account](../decisions/restore-changes-no-account.md) also makes a restore refuse the chains of earlier overrides unless their escrow exists, whatever their numbers are.
`TestChainOfAnUnknownRestoreIsLostAfterAClockStep` and `TestChainOfAnUnknownOverrideIsLostAfterAClockStepAndARestore` replace the expected failure. A cluster that two overrides of 0.5.0 left in this state keeps the fault until the lost chain's redemption window ends, or until a restore.
