# K26: a broker seemed saturated after a heartbeat

A review by a model found it. It was not reproduced on the real programs.

A broker answers pings and heartbeats with the same packet, which it also sends when its leadership changes. If one of those arrived just after a ping had left, the gateway recorded a round trip near 0 as the fastest.
With a real round trip above 5 ms, every later ping then counted as slow, and the gateway shed load as if the broker were saturated.

The fastest ping now expires after 30 to 60 s of pings, which also follows a change of route. Telling the answers apart would need a new packet.
A saturation in which no ping of a whole minute is prompt now becomes the new normal, and the gateway then aims at a reply time of 400 ms.

`TestAnswerToAHeartbeatDoesNotMakeABrokerSaturatedForGood` fails without the fix.
