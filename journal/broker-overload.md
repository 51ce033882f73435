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
pending, and in a later direct run `bench` ended without a report. No report had a violation.

## Releasing held requests only with a window

The experiment sent held requests after each reply, and so caused rounds. A variant leaves that to the next window or sweep. These runs shared 16 cores, three at a time.

| Short of | Router | First commitment p99, direct | HAProxy | Redemptions a second, direct | HAProxy |
| --- | --- | --- | --- | --- | --- |
| Bandwidth | Present | 1,540, 5,308, 1,606 ms | 2,851 ms | 5,584, 4,042, 5,424 | 5,373 |
| | With a window | 631 ms | 565 ms | 5,625 | 5,141 |
| CPU | Present | 1,671, 811, 1,229 ms | 3,899 ms | 12,728, 16,652, 14,995 | 7,198 |
| | With a window | 614 ms | 410 ms | 13,931 | 14,119 |

An earlier direct pair on a loaded host had 1,098 against 508 ms, and 14,872 against 12,115 redemptions. The generator lagged by over a second in that pair, and by 2.3 and 0.8 s in the present router's last two CPU runs. Nothing was left pending.

**This is the most promising option**: it keeps over 80% of the throughput, and at least halves the latency of most runs. It is not in the product, because four of its five runs still miss 500 ms, and it has not run at full size, where it would be on every request's
path. It also delays a burst after silence by up to 100 ms, which fails one of the experiment's tests.

## Wrong guesses

- The test takes the use of the resource for useful work. The brokers used 92 to 96% of their CPU with either router, so only the comparison shows the loss.
- The first pair of runs, with a burst of 4 s and 2.5 times the steady CPU, showed no cost: 3.1 s against 0.4 s, and a backlog that ended sooner.
- The 35 s behind HAProxy need not be the proxy's. Without it, and with 1.5 times the steady bandwidth, the present router had a p99 of 18 s, and two seconds without any redemption.
- The runs without a report were suspected of a fault in the router. The same happened twice with the present router: all brokers were killed when the throttle ended. `Pdeathsig` follows the thread that has started a process, and the
  throttle's goroutine had locked that thread. That may also explain the 40,430 pending redemptions.
