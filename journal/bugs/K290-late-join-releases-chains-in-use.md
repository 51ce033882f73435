# K290: a late attempt of a join on a half-open connection releases chains in use

**Found by** a review by a model, and repeated on real processes. A viewer sent a `Join` to a paused gateway and left that connection open, as after a change of network. It repeated the `Join` through another gateway, which opened a chain.
The first gateway resumed, and released that chain.

**Cause.** This is a cost of [K12](K12-join-on-a-killed-gateway.md). A gateway releases by account the chains that another connection has opened, if its own viewer is still connected, since that viewer is told not to pay with them.
It cannot tell a repeat from a late first attempt whose connection is half-open.

**Effect.** The uploader was the Go client, and acted 8 s after the join. Each case ran twice, with the same result.

| The uploader | First connection closed | First connection open |
| --- | --- | --- |
| Has accepted the chain and 3 tokens, and gets 5 more | 8 credited | 8 credited |
| Sees the chain only now | 8 credited | Refuses it as a replay, and the escrow returns |
| Has 3 tokens, and gets the fourth through the gateway after the pair broke | 4 credited | 3 credited, since only a chain's first release counts |

**Open.** No fix was tried. The gateway could wait for the viewer's own release of the chain, but that comes up to 55 s later, and never from a viewer that crashes, so K12 would return for those.

**Test.** `TestLateAttemptOfAHalfOpenConnectionReleasesNoChainInUse` is expected to fail.

**A similar report.** A test client that repeats a `Join` whose reply it has received causes the same release, and gets `recovered`. It must not pay with those chains afterwards. The Go client never repeats an answered request.

**Ended in 0.6.0.** A gateway releases a join's chains only if its own connection opened them and never delivered them, or if the viewer asks. A viewer that gets `recovered` asks at once, by repeating the join with `release`.
The generative test then found that a copy on the same connection could release delivered chains, so a connection keeps the ID of its last delivered join.
`TestLateAttemptOfAHalfOpenConnectionReleasesNoChainInUse` and `TestRepeatedJoinOnAClosingConnectionReleasesNoChainInUse` assert both.
