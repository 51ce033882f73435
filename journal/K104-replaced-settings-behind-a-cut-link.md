# K104: Behind one failed link, a shard kept replaced prices and windows

**Found by** a tester, which is a model, on real processes.

**Symptom.** With the link between the leader of shard 0 and one broker cut, that broker's shards kept the old prices for as long as the cut lasted, and sealed chains by the old window.

**Cause.** Both of the broker's sources, the read and its own replica, came from that one leader.

**Fix.** After a failed read, a broker asks every other broker for its settings, and takes the newest. See also [K63](K63-replaced-prices-after-a-reboot.md).

Another tester then cut one broker of three off from both others. It kept counting its settings as current, and led a shard again before its next poll. Now only a leader renews
unconfirmed settings, and a broker that leads nothing and reaches nobody distrusts its own at once.

**What remains.** A change reaches such a broker after about 3 s. With five or more brokers, a group that is cut off from every broker with the change keeps the old settings for the shards
that it can serve. It cannot tell that from an outage of shard 0, during which it must serve. Answering the change only once every shard has confirmed it would not stop that group
either, and would block the kill switch during any outage. So no fix exists that keeps the shards independent.

**Tests.** `TestBrokerThatCannotReadTheSettingsUsesNoReplacedPrice` and `TestBrokerCutOffFromTheSettingsShardFollowsAChange`.

`TestGroupThatIsCutOffFromAChangeUsesNoReplacedPrice` shows what remains, and is expected to fail.
