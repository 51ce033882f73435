# K183: `audit --offline` reported false violations after an abandoned restore

A tester, which is a model, let viewers pay across shards on a restored cluster with its backup, and then abandoned the restore as the manual says. The offline audit of the intact archive failed from then on, and `rings` ended at that point.

## Cause

The replay of all shards to a consistent cut assumes that each shard's frontier only rises. The first shard that crossed into the earlier disks' timeline fell back to a lower generation. The other shards' entries of the abandoned
generation then lacked their causes for good, and the audit compared shards of two histories. An accepted rollback, and a second restore that starts the same generation, go backwards in the same way.

## Fix

A timeline that starts before its predecessor's end is a fork. No shard crosses one before all have come as far as they can. Each then applies its remaining discarded entries, and all cross together.

## Test

`TestAuditCrossesAnAbandonedRestore`. The tester's script passes.
