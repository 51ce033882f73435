# K247: a withdrawn gateway kept a broker's shards away from every viewer

**Found by** a tester (a model), on real processes.

**Symptom.** One gateway reached only broker 1, and the other only brokers 2 and 3. The first withdrew, because the second reached more shards. No gateway then served the accounts of broker 1 until the network was repaired.

**Cause.** A broker [hands its shards over](K208-leader-without-gateways.md) if no gateway reaches it, but it counted the withdrawn gateway, which stays connected.

**Fix.** A gateway that has withdrawn marks its heartbeats, and a broker does not count that connection for the next 2 s. The mark is the payload of a ping, which brokers of 0.4.0 ignore.
It is per process, as the withdrawal is. The redemption windows of those shards stop meanwhile too, which is right because no new viewer can reach them.
The first version marked only a lack of shards, and a second tester (a model) showed the same outage with a gateway that lacked the login keys.

**A tie.** If two gateways reached equally many shards, but different ones, neither withdrew, so no shard moved. A gateway's state now has a digest of its shards, and the lower digest withdraws.
The rule for old login keys uses the same order, since two hosts could otherwise each withdraw in favour of the other. A host of 0.4.0 sends no digest, and so breaks no tie.
On real processes, each of two gateways was cut off from a different one of three brokers. Before, each answered 503 for one shard throughout 60 s. Now one refuses connections, and the other served all shards after 15 s.

**Cost.** As with unequal counts, the shards that only the withdrawn gateway reaches have no service until they have moved. A shard without a replica that the other gateway reaches has none until the network is repaired.

**Test.** `TestBrokerThatOnlyAWithdrawnGatewayReachesHandsItsShardsOver` and `TestGatewayThatWithdrawsForLackOfKeysTellsItsBrokers` fail without the fix, and the tester's script exits with 0.
`TestOneOfTwoGatewaysWithEquallyManyShardsGetsThemAll` and `TestOneOfTwoGatewaysWithHalfOfTheShardsWithdraws` fail without the tie-break. The second replaces an expected failure whose two states were identical, so that no fix could have ended it.
