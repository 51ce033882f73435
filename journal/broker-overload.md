# First commitments while brokers are overloaded

## Problem

In a burst of redemptions, first commitments should keep a p99 of 500 ms while brokers do 80% of what they can. **That goal is missed.** A gateway refuses requests only
once a reply has taken 400 ms, and the sockets and logs that are full by then serve in order of arrival.

## Method

[The earlier scenario](overload.md) overloaded its generator. Now the brokers get twice their steady use of one resource, and 8,000 of 9,600 viewers leave in 8 s. A real-time thread takes
a part of each millisecond from the brokers' CPU. Each figure is one run on an 8-core virtual machine, and a p99 covers the 160 or so joiners of those 8 s.

## The option that was built

[The experiment](../experiments/inflightlimit/README.md) scales each link's unanswered bytes by the ratio of a target, about 90 ms, to the reply time. The excess waits for up to a second
in the gateway. Sessions and first opens pass it, 12 times a minute for each account. Its parts were not measured separately.

| Short of | Router | First commitment p99, direct | HAProxy | Redemptions a second, direct | HAProxy |
| --- | --- | --- | --- | --- | --- |
| Bandwidth | Present | 4,981 ms | 1,409 ms | 4,692 | 5,427 |
| | Experiment | 344, 373, 410 ms | 631 ms | 4,907, 5,363, 5,229 | 5,646 |
| CPU | Present | 786 ms | 1,065 ms | 17,099 | 16,044 |
| | Experiment | 582 ms | 471 ms | 9,651 | 10,156 |

The generator's lag had a p99 of at most 10 ms, except when bandwidth was short: 0.3 and 4.8 s with the present router, and 1.6 s with the experiment behind HAProxy. Those three runs do not isolate the brokers.
With healthy brokers, two pairs of `redemption-burst.json --scale 0.01` had first commitments of 199 to 203 ms and nothing pending.

It was rejected because of the CPU runs. Throughput fell to 56 and 63%, probably because shorter queues mean more rounds, each with a fixed cost. The run behind HAProxy also ended with 40,430 redemptions
pending, and in a later direct run `bench` ended without a report. Neither was traced. No report had a violation. The next thing to try is to release held requests only with a window, and one shard at a time.

## Wrong guesses

- The test takes the use of the resource for useful work. The brokers used 92 to 96% of their CPU with either router, so only the comparison shows the loss.
- The first pair of runs, with a burst of 4 s and 2.5 times the steady CPU, showed no cost: 3.1 s against 0.4 s, and a backlog that ended sooner.
- The 35 s behind HAProxy need not be the proxy's. Without it, and with 1.5 times the steady bandwidth, the present router had a p99 of 18 s, and two seconds without any redemption.
