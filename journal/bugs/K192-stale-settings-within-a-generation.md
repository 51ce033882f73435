# K192: a rollback or a repeated generation left gateways on stale settings

A review by a model predicted it, and a test with real processes showed it. After all disks were rolled back, a running gateway kept the price of the lost settings, and ignored each change until the revision had passed the lost one.
Two restores that start one generation, the remainder of [K76](K76-settings-after-a-restore.md), had the same effect, and so do two such overrides.

## Cause

A router keeps the highest revision that it has ever seen. These histories repeat the revisions of one generation.

## Fix

A gateway gives up its metadata once no connected broker has had it for 5 s, while the leader of shard 0 has had other metadata of the same generation. A broker reads a change within about a second, and a deposed leader steps down sooner,
so a leader that merely lags does not qualify. If it ever did, the higher revision wins again when a broker that has it is connected. An earlier generation still needs `override_generation`, as in
[K169](K169-abandoned-restore-froze-gateway-settings.md), so hosts that missed a restore cannot revert the settings.

## Tests

`TestMetadataThatNoBrokerHasYieldsToTheLeaderOfItsGeneration`, and with real processes `TestGatewayFollowsTheSettingsOfRolledBackDisks` and `TestGatewayFollowsTwoRestoresOfOneGeneration`.
