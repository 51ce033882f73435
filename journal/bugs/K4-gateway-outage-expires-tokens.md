# K4: An outage of the gateways alone expired accepted tokens

**Found by** a review by a model. A tester, which is a model, then showed it on real processes.

**Symptom.** With every gateway down for longer than the windows and the brokers running, all of an uploader's tokens answered `expired`.

**Cause.** Serving time advanced whenever a shard had a leader, although no redemption could reach it.

**Fix.** The leader's tick has an elapsed time of 0 unless a gateway is connected and has sent a packet within 2 s. The tick itself stays, so settlement, the expiry of promo and the proof that the shard commits all go on.

A failure in front of running gateways, such as that of a load balancer, still counted, because a broker cannot tell it from a night without viewers. Lost earnings are worse than
a late seal, so the time now also stops 10 minutes after the broker's last request from a viewer.

| Option | Verdict |
| --- | --- |
| Stop at once without viewers | Each visit of a viewer to a small cluster would count for an instant, so its chains would never be sealed |
| Probe the public address | A broker often cannot reach it, and reaching it from inside says little about viewers |
| **Stop after 10 minutes** | An outage of any length takes 10 minutes of a window of 24 hours |

**What remains.** Those 10 minutes count, and so does an outage that some viewers get past. No rule of the service can remove either. It receives the same packets in a pause between two viewers as in an outage of that length,
and the same whether an uploader is offline or cut off by a partial outage. So it must count both or neither, and counting neither means that one absent uploader keeps its payer's escrow for ever.
Counting a pause only once it has ended within 10 minutes would spare long outages, but shorter ones would still cost as much.

**Cost.** Without a gateway, or without viewers, no chain is sealed and no session expires.

**Tests.** `TestServingTimeCountsOnlyWhileAGatewayIsConnected`, `TestOutageOfAllGatewaysExpiresNoToken` and `TestServingTimeStopsWhileNoViewerCanReachARunningGateway`,
whose last step shows what remains, and is expected to fail.

A tester (a model) found that billing's reads of balances counted as a viewer's requests, and so kept the windows running. The kind of the connection now decides too.
