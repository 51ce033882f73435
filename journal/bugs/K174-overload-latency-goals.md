# K174: some overload scenarios miss their speed goals

**Found by** restoring [the loosened tests](K93-loosened-fault-tests.md). Every run must still end with no violation and nothing pending.

After a total cut, a connection resumes only at TCP's next retransmission, which takes up to 16 s. A lower limit [keeps a long queue full](K17-long-packet-queue.md), so that miss is the cost of its fix.

In a burst of 20,000 leavers, first commitments wait for seconds. The generator lagged by 3 s in the first runs, but by at most 0.3 s in later ones with a p99 of 7.5 and 33 s, so the wait is the service's. Behind nginx, joins that exceed the gateways' CPU delay redemptions, since nginx cannot hold joiners back.

## The restart behind a queue of 0.1 s

It has become slower, and now misses its goal in some runs. Each figure is the time until 99% were connected, in one direct run.

| Build | Seconds | Load of the host |
| --- | --- | --- |
| 0.4.0 | 280, 310, 310 | 50 to 130 |
| 0.5.0, beside those | 380, and twice over 390 | The same |
| Without the throttling from a queue of 50 ms | 280, 290 | Up to 460 |
| With it, but the share doubles until half of the rate at which the queue began | 340, and twice over 390 | The same |
| Without the resets after a crash | Twice over 390, with a far slower rise | The same |

So the cause is the throttling of [K17](K17-long-packet-queue.md), and not the resets, which had been suspected. A capture showed that the share falls to a few percent at each short queue, and then needs 15 to 30 s to grow, during which part of the budget is unused.
The faster growth gained nothing, and was dropped. The throttling stays, because without it a join wave fills a long queue, and a gateway cannot tell beforehand how long the queue is.
Three of the four runs of the last two builds that missed the goal also ended with 2 to 18 redemptions pending, while the host was at its busiest. That was not traced, and no run of an unchanged build had any.

## Joins beyond the gateways' CPU

In three rounds side by side, 0.4.0 admitted 125 joins a second on average, and 0.5.0 admitted 101, with a p99 above 500 ms in two runs. 0.4.0 had missed that goal in one of three runs when it was released.
The likely cause is the processor time for the second round trip of [K33](K33-token-in-the-subprotocol.md). Twice as many leases admitted 98, so their number is not the limit, and it is unchanged.

## What remains

The goals that every run misses keep their original limits as expected failures, and enforce wider ones. Those that only some runs miss still fail their tests. A marker that accepts either result was tried for them, with wider limits.
A second model rejected it, because such a test notices neither a fix nor a smaller regression. [The entry for 0.5.0](../decisions/overload-figures-0.5.md) has the figures, and names the runs that still failed.

**Test.** `TestConnectionsOutlastATotalCut`, the large cases of `TestFirstCommitmentsPassABurstOfRedemptions`, and the nginx case of `TestJoinsBeyondTheGatewaysCPU` are expected to fail.
