# K174: some overload scenarios miss their speed goals

**Found by** restoring [the loosened tests](K93-loosened-fault-tests.md). Every run must still end with no violation and nothing pending.

After a total cut, a connection resumes only at TCP's next retransmission, which takes up to 16 s. A lower limit [keeps a long queue full](K17-long-packet-queue.md), so that miss is the cost of its fix.

In a burst of 20,000 leavers, first commitments wait for seconds. The generator lagged by 3 s in the first runs, but by at most 0.3 s in later ones with a p99 of 7.5 and 33 s, so the wait is the service's. Behind nginx, joins that exceed the gateways' CPU delay redemptions, since nginx cannot hold joiners back.

Two scenarios have become slower, and now miss their goals in some runs. An expected failure must show in every run, so they have none, and fail when they miss.

| Scenario | Before the login followed the upgrade | With it | With it, and with resets after a crash |
| --- | --- | --- | --- |
| 540 joins a second, side by side | 89 admitted; p99 of 422 ms | | 81 admitted; 496 ms. Other runs had 565 and 688 ms |
| Restart behind a queue of 0.1 s: connected after 200 s | 6,496 | 6,123 | 5,407, and about 5,500 |
| The same: time until 99% are connected | 310 s | 350 s | Over 390 s |

Each figure is one run, and the builds differ in other fixes too. The likely cause for the joins is the second round trip of [K33](K33-token-in-the-subprotocol.md). Why the [resets](K17-long-packet-queue.md) slow that restart was not traced.
They stay, because the restart behind a queue of 2 s had needed 450 s without them, and needed 350 s with them.

**Open.** The scenarios keep their original limits as expected failures, and enforce wider ones. [The documentation](../docs/overload.md#tests) has the figures.

**Test.** `TestConnectionsOutlastATotalCut`, the large cases of `TestFirstCommitmentsPassABurstOfRedemptions`, and the nginx case of `TestJoinsBeyondTheGatewaysCPU`.
