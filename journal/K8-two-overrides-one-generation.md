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

## Test

`TestTwoOverridesShareNoGeneration`, with a surviving disk, router, backup and cursor. The tester's script passes.
