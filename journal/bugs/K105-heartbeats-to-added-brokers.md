# K105: running gateways never registered with added brokers

A tester, which is a model, found it on 0.4.0. After brokers 1 to 3 had been replaced by 4 to 6, `status` listed 1 of 3 serving hosts, and the kill switch reported "1 of 1 gateways" while the other two still enabled peers.

## Cause

A host started its heartbeats once, for the brokers of its configuration file. Only the routers followed the cluster's list of brokers.

## Fix

Each gateway process stores that list in `brokers.json` of the host's state directory when it changes. The process that sends the heartbeats reads it every second, and registers with those brokers and with those of the configuration.
The supervisor has no router, which is why the list passes through a file, as the rollout order does. Putting the list in the brokers' notices was rejected, because a removed broker that still runs would keep sending an old one.

## Test

`TestHeartbeatsFollowAddedAndRemovedBrokers` covers the new loop, and the tester's script passes on the real programs.
