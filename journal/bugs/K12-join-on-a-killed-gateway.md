# K12: A gateway that was killed during a join locked its chains for 25 hours

**Found by** a tester, which is a model, on real processes.

**Symptom.** The joiner repeated its join through another gateway, and released the recovered chains. If their uploaders had been on the killed gateway too, the escrow stayed until the seal, with everybody online.

**Cause.** A release is addressed to a peer ID, which names a connection. Those uploaders had new ones.

**Fix.** A gateway that recovers a join also releases its chains by account, after 5, 20 and 90 s. The tracker passes such a release to every gateway, and those with the payee deliver it.
A viewer cannot send one. Each counts as an offer of its payer, and a tracker passes on at most 500 a second.

| Option | Verdict |
| --- | --- |
| The joiner looks for the handle in later lists of candidates | A list has at most 24 uploaders of a whole swarm, so it works only in a test |
| An uploader retires its handle at each reconnection | Every pair of a failed gateway would need new chains, at the moment of the highest load |

**What remains.** Other releases still go to one connection, once. If the payee has crashed, or has reconnected just then, the unused escrow returns at the seal. It cannot be released sooner without the payee,
because a crashed payee looks like one that is cut off and holds tokens.

Sending every undelivered release on by account was considered for a payee that has reconnected, and not built. Nothing tells it from a payee that has left, which is the common case. Those releases would use up the tracker's 500 a second,
which recovered joins need, and any viewer could make the gateways of an account scan all their connections. That risks more than a late refund.

**Test.** `TestJoinWhoseReplyAndGatewayAreLostStrandsNoEscrow`, with the uploaders on the lost gateway.

`TestEscrowForACrashedPayeeReturnsWithinAnHour` shows what remains, and is expected to fail.

**In 0.6.0,** the gateway makes those releases only when the viewer repeats its join with `release` ([K290](K290-late-join-releases-chains-in-use.md)).
A viewer of 0.5.0 does not, so the chains of its recovered join wait for the seal if their payees have reconnected.
