# K96: after a restart of the gateways, failed dials kept the network full

A tester, which is a model, found it on 0.4.0. Behind a queue of 2 s, the gateways had 0 viewers for the 435 to 480 s that were observed after their restart.

## Cause

The full queue made the round trip longer than a dial waits, so every dial failed. The back-off allowed for 3 packets, but the host repeated its SYN-ACK and each copy caused a reset, so a dial cost about 7.
A gateway without viewers has nobody to probe, and so dropped no SYN.

## Fix

- A gateway repeats a SYN-ACK twice instead of five times, so such a dial costs at most 8 packets on average at any length of the queue.
- A client counts 8 packets for a dial that times out, if it has lost a connection or has failed for 3 minutes. Its ceiling is then 102 s.
  Other joiners keep the ceiling of 38 s, because a host with an audience drops their SYNs, and they should return soon after a congestion.
- The files in `deploy/` prescribe SYN cookies, with which a proxy repeats no SYN-ACK.

Treating unanswered SYN-ACKs as congestion was suggested and not taken, since a flood of SYNs could then lock everyone out of an empty host.

With the tester's script, the first viewers returned after 65 s, and 95% were served after 285 s.

## Cost

After an outage in which dials time out, a client that has lost its connection returns within 102 s instead of 38 s. A host that refuses connections does not have that effect.
A TCP handshake that takes more than 7 s is now reset.

## Tests

`TestShortCongestionAfterARestart` runs in CI, and `TestAudienceReturnsAfterEveryGatewayIsKilled` has a queue of 2 s. `TestDialsAfterALostLinkAllowForLateAnswers` and a new case of `TestLoadOfFailingDialsIsBounded` cover the back-off.
That test now misses its lower bound for dropped SYNs, which is [K172](K172-dropped-syns.md).
