# K247: a withdrawn gateway kept a broker's shards away from every viewer

**Found by** a tester (a model), on real processes.

**Symptom.** One gateway reached only broker 1, and the other only brokers 2 and 3. The first withdrew, because the second reached more shards. No gateway then served the accounts of broker 1 until the network was repaired.

**Cause.** A broker [hands its shards over](K208-leader-without-gateways.md) if no gateway reaches it, but it counted the withdrawn gateway, which stays connected.

**Fix.** A gateway that has withdrawn for lack of shards marks its heartbeats, and a broker does not count that connection for the next 2 s. The mark is the payload of a ping, which brokers of 0.4.0 ignore.
It is per process, as the withdrawal is. The redemption windows of those shards stop meanwhile too, which is right because no new viewer can reach them.
If two gateways reach equally many shards, neither withdraws, and each serves only its own.

**Test.** `TestBrokerThatOnlyAWithdrawnGatewayReachesHandsItsShardsOver` fails without the fix, and the tester's `withdrawn-gateway-pins-shards.sh` exits with 0.
