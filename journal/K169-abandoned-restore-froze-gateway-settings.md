# K169: after an abandoned restore, running gateways ignored all settings

A tester, which is a model, restored a cluster and returned to the earlier disks as the manual says. The gateway then kept the old price and keys, and ignored the kill switch. It is a remainder of [K76](K76-settings-after-a-restore.md).

## Cause

A router kept the highest revision, whose upper bits are the generation. The earlier disks have a lower generation for good.

## Fix

The router remembers each connected broker's metadata, and selects again once a second. It skips a generation if all of these hold:

- The gateway's file allows it: the generation is above that of `[restore]`, and at most `override_generation`.
- The leader of shard 0, and most connected brokers, have a lower one.
- No broker that serves a shard has it.

So a broker of an earlier history cannot revert the settings alone, and a host of the abandoned restore that boots later is ignored, also during an election. A gateway now reads its configuration file once a second.

A first attempt waited for `[restore]` to fall in the gateway's file. The tester's script still failed, because the gateway had never read the restore's table, which it need not receive at all.

## What remains

A gateway whose file lacks `override_generation` still needs a restart. The manual now names the gateways in that step.
Without that line, such a gateway sees exactly what it would if a majority of hosts from before a valid restore had booted, and it must not follow those. `TestGatewayWithAnUnchangedFileFollowsAnAbandonedRestore` is expected to fail.

A return to old copies of all disks within one generation is covered by `TestMetadataThatNoBrokerHasYieldsToTheLeaderOfItsGeneration`.

## Tests

`TestGatewayFollowsAnAbandonedRestore`, with real brokers, and `TestMetadataReturnsToALowerGenerationOnlyAfterAnAbandonedRestore`. The tester's script passes.
