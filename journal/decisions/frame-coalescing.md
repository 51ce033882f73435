# When a viewer sends a frame

## Problem

A request and its reply cost a gateway about 23 µs, and a redemption costs the ledger a few. An average uploader of the finale workload has
9 payers, and must have each token acknowledged within 60 s. A timer per chain would send about 9 frames a minute for redemptions alone, as
many as all its offers and answers.

## Design

Every message has a deadline, or none. One timer fires at the earliest, and the frame then takes whatever else is pending. All chains of a
payee go in one request, so that their deadlines stay together. The open question was how early a redemption should join a frame that
leaves anyway. Three cases differ in cost:

- alone: one more frame in each direction;
- with an answer: one more frame from the gateway, because an answer has no reply of its own;
- with an open: no more frames, because both go to the sender's shard and their replies leave together.

Joining early also shortens the period, and so submits more redemptions.

## Measurement

`TestSteadyUploaderSendsFewPeriodicFrames`, lengthened to 4 simulated hours, runs the real client against an in-memory service: 9 payers at
0.27 tokens a second, 6 uploaders, and pairs of 120 s. Each row is one run. The thresholds are the part of the maximum token age (57 s) that
may remain. Counts are per hour. The last column is a model, not a measurement: 11.5 µs a frame, and an assumed 2 µs a redemption, without
its hashes, whose total does not depend on the policy.

| Any frame | Frame with an open | Alone | With an answer | With an open | Redemptions | Modelled µs |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | 63.5 | 0 | 0 | 828 | 3,120 |
| always | always | 0.2 | 275.0 | 165.2 | 2,926 | 9,020 |
| 1/2 | 1/2 | 2.0 | 62.8 | 36.2 | 1,113 | 2,990 |
| 1/4 | 1/4 | 13.0 | 36.5 | 23.8 | 891 | 2,500 |
| 1/8 | 1/8 | 27.8 | 26.8 | 13.5 | 855 | 2,660 |
| 0 | 1/2 | 25.2 | 0 | 58.5 | 1,007 | 2,590 |
| 1/8 | 1/4 | 21.8 | 17.8 | 29.5 | 867 | 2,440 |
| 1/8 | 3/8 | 20.2 | 13.0 | 43.8 | 942 | 2,500 |
| **1/8** | **1/2** | 13.8 | 10.0 | 58.2 | 986 | 2,400 |
| 1/4 | 3/8 | 11.0 | 32.5 | 33.8 | 930 | 2,490 |
| 1/4 | 1/2 | 8.0 | 24.0 | 54.8 | 1,019 | 2,500 |
| 3/8 | 1/2 | 3.8 | 40.0 | 51.0 | 1,073 | 2,690 |
| 1/4 | 3/4 | 6.2 | 16.8 | 88.5 | 1,238 | 2,810 |

## Result

- The obvious rule, to send everything pending with every frame, is the worst: nearly three times the cost of never sharing a frame. It removes
  the periodic frame, but adds 275 replies and 2,100 redemptions an hour.
- One threshold for all frames gains 20% at best (1/4). A second for frames with an open gains 4% more.
- The first guess was 1/4 and 1/2, which minimizes the wrong thing: it counts an answer's frame as free, although the reply is not. The chosen
  row needs 38 extra frames an hour, against 40 for that guess and 127 with no sharing. The optimum is flat, and rows within 5% of each other
  are within the noise of one run.

## Viewers without funds

A census at the gateway found that 6 to 9% of frames held nothing but an open, and 7.5% of the finale's chains were refused. The 2% of viewers
with a low balance retried each pair on its own timer. Refused chains now share one retry time, and join any earlier open. On `finale.json` at
scale 0.004, two runs each, packets to viewers fell from 701,000 and 712,000 to 686,000 and 696,000, or 2%: less than the census suggested. Refused chains
rose by half, since they now accompany every offer, but one costs the ledger far less than a frame costs a gateway.

## The cost of one timer

The first version recomputed the earliest deadline, over all chains, after every token. In a profile of `chunkpay bench` that was 30% of the
payment path, from cache misses across thousands of clients, and summing a payer's unredeemed tokens was most of another 20%. A token now
offers only its own chain's deadline to the timer, and the sum is skipped while one counter shows that all payers together are under the limit.
The gain was not measured by itself: `BenchmarkPayForChunk` has one chain, and stayed at 4.0 to 4.5 µs.
