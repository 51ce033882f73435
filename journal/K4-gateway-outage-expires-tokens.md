# K4: An outage of the gateways alone expired accepted tokens

**Found by** a review by a model. A tester, which is a model, then showed it on real processes.

**Symptom.** With every gateway down for longer than the windows and the brokers running, all of an uploader's tokens answered `expired`.

**Cause.** Serving time advanced whenever a shard had a leader, although no redemption could reach it.

**Fix.** The leader's tick has an elapsed time of 0 unless a gateway is connected and has sent a packet within 2 s. The tick itself stays, so settlement, the expiry of promo and the proof that the shard commits all go on.

**What remains.** A failure in front of running gateways, such as that of a load balancer, still counts. A broker cannot tell it from a night without viewers, in which chains must be sealed.

**Cost.** Without a gateway, no chain is sealed and no session expires.

**Tests.** `TestServingTimeCountsOnlyWhileAGatewayIsConnected` and `TestOutageOfAllGatewaysExpiresNoToken`.

`TestServingTimeStopsWhileNoViewerCanReachARunningGateway` shows what remains, and is expected to fail.
