# K247: a withdrawn gateway kept a broker's shards away from every viewer

**Found by** a tester (a model), on real processes.

**Symptom.** One gateway reached only broker 1, and the other only brokers 2 and 3. The first withdrew, because the second reached more shards. No gateway then served the accounts of broker 1 until the network was repaired.

**Cause.** A broker [hands its shards over](K208-leader-without-gateways.md) if no gateway reaches it, but it counted the withdrawn gateway, which stays connected.

**Fix.** A gateway that has withdrawn marks its heartbeats, and a broker does not count that connection for the next 2 s. The mark is the payload of a ping, which brokers of 0.4.0 ignore.
It is per process, as the withdrawal is. The redemption windows of those shards stop meanwhile too, which is right because no new viewer can reach them.
The first version marked only a lack of shards, and a second tester (a model) showed the same outage with a gateway that lacked the login keys.

**What remains,** as an expected failure. If two gateways reach equally many shards, neither withdraws, and each serves only its own. A rule that breaks the tie was not tried.

**Test.** `TestBrokerThatOnlyAWithdrawnGatewayReachesHandsItsShardsOver` and `TestGatewayThatWithdrawsForLackOfKeysTellsItsBrokers` fail without the fix, and the tester's script exits with 0.
