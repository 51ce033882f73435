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

## A gateway without the new file

By its own file and the metadata, such a gateway cannot tell an abandoned restore from a majority of hosts that have missed a valid one, and it must not follow those. That was first taken for a proof that it needs a restart.
But the brokers differ: after an abandonment their files have `override_generation`, and those of hosts that missed the restore do not. A gateway whose metadata has a higher generation than the serving brokers now asks their leader
for that value once a second, and uses it like its own. A control method carries it, because a gateway of release 0.4 refuses an unknown packet or field.

A return to old copies of all disks within one generation is covered by `TestMetadataThatNoBrokerHasYieldsToTheLeaderOfItsGeneration`.

## Tests

`TestGatewayFollowsAnAbandonedRestore`, with real brokers and with or without the new file, `TestGatewayWithAnUnchangedFileFollowsOnlyAnAbandonedRestore`, and `TestMetadataReturnsToALowerGenerationOnlyAfterAnAbandonedRestore`. The tester's script passes.
