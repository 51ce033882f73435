# K174: some overload scenarios miss their speed goals

**Found by** restoring [the loosened tests](K93-loosened-fault-tests.md). Every run must still end with no violation and nothing pending.

After a total cut, a connection resumes only at TCP's next retransmission, which takes up to 16 s. A lower limit [keeps a long queue full](K17-long-packet-queue.md), so that miss is the cost of its fix.

In a burst of 20,000 leavers, first commitments wait for seconds. The generator lagged by 3 s in the first runs, but by at most 0.3 s in later ones with a p99 of 7.5 and 33 s, so the wait is the service's. Behind nginx, joins that exceed the gateways' CPU delay redemptions, since nginx cannot hold joiners back.

**Open.** The scenarios keep their original limits as expected failures, and enforce wider ones. [The documentation](../docs/overload.md#tests) has the figures.

**Test.** `TestConnectionsOutlastATotalCut`, the large cases of `TestFirstCommitmentsPassABurstOfRedemptions`, and the nginx case of `TestJoinsBeyondTheGatewaysCPU`.
