# K211: the override steps emptied a shard's last disk

A tester, which is a model, lost two disks of four and took the manual's steps literally: stop the other brokers, override on one, and start the others with empty disks. Two of eight shards had their last replica on the second survivor, and never served again.

The steps assumed three brokers, and `broker override` listed only the shards with a replica on its broker. The steps now keep every broker that has its disk running, override on each survivor, and empty only the lost disks.
The command names each waiting shard that it omits, and says to keep the disks of its brokers.

`TestOverrideNamesTheShardsThatSurviveOnAnotherBroker` follows the new steps with real processes. The tester's script takes the old steps, and so still fails. Its control takes the new ones, and passes.
