# K104: Behind one failed link, a shard kept replaced prices and windows

**Found by** a tester, which is a model, on real processes.

**Symptom.** With the link between the leader of shard 0 and one broker cut, that broker's shards kept the old prices for as long as the cut lasted, and sealed chains by the old window.

**Cause.** Both of the broker's sources, the read and its own replica, came from that one leader.

**Fix.** After a failed read, a broker asks every other broker for its settings, and takes the newest. See also [K63](K63-replaced-prices-after-a-reboot.md).

Another tester then cut one broker of three off from both others. It kept counting its settings as current, and led a shard again before its next poll. Now only a leader renews
unconfirmed settings, and a broker that leads nothing and reaches nobody distrusts its own at once.

A third tester showed that four brokers, split two and two, are enough: the command succeeded, and half of the shards kept the old prices. A change of prices or windows is now refused unless, for each shard,
the broker reaches the leader or most replicas. The rollout is exempt, because it is the kill switch. The cost is that prices cannot change while any shard has lost its majority, and that a change waits for a silent broker's timeout.
The refusal is `conflict`: as `unavailable`, the command repeated it for 43 s, and then printed another broker's reason.

That tester's script expected the command to succeed, so it was ported. It now accepts a `conflict`, and then requires the old price in the stored settings, at the gateway and in a new chain. It heals the partition, repeats the command,
partitions again, and requires the new price at the gateway, in a chain and in a purchase, where the original checked only the chain. It passes, and so does its control.

**What remains.** A change reaches a broker behind a failed link after about 3 s. A group that is cut off between that check and its next poll keeps the old settings for the shards
that it can serve. It cannot tell that from an outage of shard 0, during which it must serve. Stopping it would stop every payment whenever shard 0 is down.

**Tests.** `TestPricesDoNotChangeWhileAShardIsCutOff`, `TestBrokerThatCannotReadTheSettingsUsesNoReplacedPrice` and `TestBrokerCutOffFromTheSettingsShardFollowsAChange`.

`TestGroupThatIsCutOffFromAChangeUsesNoReplacedPrice` shows what remains, and is expected to fail.

**Ended in 0.6.0.** [Each shard logs the settings](../decisions/settings-in-every-shard.md), and a change of prices is acknowledged only once all have it. The relaying between brokers is deleted.
`TestShardThatIsCutOffAfterAChangeUsesNoReplacedPrice` and `TestChangeIsAcknowledgedOnlyOnceEveryShardHasIt` replace the two unit tests above, and `TestRegistersHoldUnderFaults` checks real processes.
