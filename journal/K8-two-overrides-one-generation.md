# K8: two overrides chose one generation

A review by a model predicted it, and a tester, which is a model, showed it. The first override's broker was lost before any other had learned of it. The second override, from another disk, also started generation 1.
A lost chain then had the ID of a new one, and was credited 1,000 tokens against an escrow of 10.

## Cause

The generation was the maximum that the surviving brokers knew, plus 1.

## Fix

`broker override` records the generation in `chunkpay.toml` before it sends the request, and passes it as `min_generation`. `restore` uses the same record. The stamps of the settings therefore rise too, so running gateways and the backup follow.

A random incarnation for each override, as a restore has, does not work: the other shards compare it with their own, and would answer `chain_lost` to honest chains.

What remains: an operator with another copy of `chunkpay.toml`, or a direct caller of the API, can still repeat a generation that no surviving disk knows. `--generation` and `min_generation` are for them, and
`TestOverrideThroughTheAPIChoosesAnUnusedGeneration` is marked as an expected failure.
The cost is that an override rewrites `chunkpay.toml`, which release 0.4 then refuses, and that brokers of 0.4 refuse the new field, so they need the command of their own release.

## Why the remainder is open

No choice of the number can close it. The second override sees the same disk and the same file whether or not the first took place, and its generation must also be the higher one: a lost chain of a higher, unknown generation
is credited like one whose shard has not been heard from yet. That rules out a random step, and a step by the broker's ID. A number from the clock would be ordered, but 16 bits give steps of 80 minutes over ten years.

An identity beside the number would work: a random incarnation for each override, which the item that announces the generation carries to the other shards. It needs a stored incarnation for each pair of shards and generation, since today a shard
compares with its own, and so a new snapshot format and a changed check in every redemption. That was designed and not built, because a mistake in it would refuse honest chains after every override. The bug needs two overrides
that each lose every disk that knew the last, and a second copy of the configuration.

Its other effects are gone or visible: gateways follow the second override's settings ([K192](K192-stale-settings-within-a-generation.md)), and the backup refuses it as a rollback ([K77](K77-backup-follows-a-rollback.md)) once it has archived the first.

## Test

`TestTwoOverridesShareNoGeneration`, with a surviving disk, router, backup and cursor. The tester's script passes.
