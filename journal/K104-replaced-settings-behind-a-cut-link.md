# K104: Behind one failed link, a shard kept replaced prices and windows

**Found by** a tester, which is a model, on real processes.

**Symptom.** With the link between the leader of shard 0 and one broker cut, that broker's shards kept the old prices for as long as the cut lasted, and sealed chains by the old window.

**Cause.** Both of the broker's sources, the read and its own replica, came from that one leader.

**Fix.** After a failed read, a broker asks every other broker for its settings, and takes the newest. See also [K63](K63-replaced-prices-after-a-reboot.md).

**What remains.** A change reaches such a broker after about 3 s. With five or more brokers, a group that is cut off from every broker with the change keeps the old settings for the shards
that it can serve. It cannot tell that from an outage of shard 0, during which it must serve.

**Tests.** `TestBrokerThatCannotReadTheSettingsUsesNoReplacedPrice` and `TestBrokerCutOffFromTheSettingsShardFollowsAChange`.

`TestGroupThatIsCutOffFromAChangeUsesNoReplacedPrice` shows what remains, and is expected to fail.
