# K208: a leader that no gateway reached kept its shards

**Found by** a tester (a model). The packets from both gateways to one broker were dropped, and it still reached the other brokers. After 75 s, its shard still answered 503.

**Cause.** Leadership depended only on the links between brokers.

**Fix.** Brokers tell each other in their poll whether a gateway reaches them. One that has had none for 10 s, while another has one, is degraded, and so hands its shards over. That takes up to 20 s, since the poll is every 10 s.
An outage of all gateways moves nothing. If only some gateways are cut off, they withdraw as before.

**Test.** `TestBrokerThatNoGatewayReachesHandsItsShardsOver` fails without the fix, and the tester's `leader-without-gateways-keeps-shards.sh` exits with 0.
