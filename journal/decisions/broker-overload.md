# First commitments while brokers are overloaded

## Problem

In a burst of redemptions, first commitments should keep a p99 of 500 ms while brokers do 80% of what they can. A gateway refused requests only
once a reply had taken 400 ms, and the sockets and logs that are full by then serve in order of arrival. **The goal is now met when bandwidth is short, and still missed when CPU is.**

## Method

[The earlier scenario](overload.md) overloaded its generator. Now the brokers get twice their steady use of one resource, and 8,000 of 9,600 viewers leave in 8 s. A real-time thread takes
a part of each millisecond from the brokers' CPU. Each figure is one run on an 8-core virtual machine, and a p99 covers the 160 or so joiners of those 8 s.

## A limit that follows the reply time

The first experiment scales each link's unanswered bytes by the ratio of a target, about 90 ms, to the reply time. The excess waits for up to a second
in the gateway. Sessions and first opens pass it, 12 times a minute for each account. Its parts were not measured separately.

| Short of | Router | First commitment p99, direct | HAProxy | Redemptions a second, direct | HAProxy |
| --- | --- | --- | --- | --- | --- |
| Bandwidth | Old | 4,981 ms | 1,409 ms | 4,692 | 5,427 |
| | Experiment | 344, 373, 410 ms | 631 ms | 4,907, 5,363, 5,229 | 5,646 |
| CPU | Old | 786 ms | 1,065 ms | 17,099 | 16,044 |
| | Experiment | 582 ms | 471 ms | 9,651 | 10,156 |

The generator's lag had a p99 of at most 10 ms, except when bandwidth was short: 0.3 and 4.8 s with the old router, and 1.6 s with the experiment behind HAProxy. Those three runs do not isolate the brokers.
With healthy brokers, two pairs of `redemption-burst.json --scale 0.01` had first commitments of 199 to 203 ms and nothing pending.

It was rejected because of the CPU runs. Throughput fell to 56 and 63%, probably because shorter queues mean more rounds, each with a fixed cost. The run behind HAProxy also ended with 40,430 redemptions
pending, and in a later direct run `bench` ended without a report. No report had a violation.

## Releasing held requests only with a window

The experiment sent held requests after each reply, and so caused rounds. A variant leaves that to the next window or sweep. These runs shared 16 cores, three at a time.

| Short of | Router | First commitment p99, direct | HAProxy | Redemptions a second, direct | HAProxy |
| --- | --- | --- | --- | --- | --- |
| Bandwidth | Old | 1,540, 5,308, 1,606 ms | 2,851 ms | 5,584, 4,042, 5,424 | 5,373 |
| | With a window | 631 ms | 565 ms | 5,625 | 5,141 |
| CPU | Old | 1,671, 811, 1,229 ms | 3,899 ms | 12,728, 16,652, 14,995 | 7,198 |
| | With a window | 614 ms | 410 ms | 13,931 | 14,119 |

An earlier direct pair on a loaded host had 1,098 against 508 ms, and 14,872 against 12,115 redemptions. The generator lagged by over a second in that pair, and by 2.3 and 0.8 s in the old router's last two CPU runs. Nothing was left pending.

This keeps over 80% of the throughput, and at least halves the latency of most runs. Four of its five runs still missed 500 ms. It also cannot tell a queue from a disk that has become slow, and would throttle
brokers that have capacity to spare.

## Where a joiner's time goes

Temporary traces in the client, the gateway and the router gave these medians. The client draws its own session, so a join makes two trips to the brokers.

| Step | Healthy | Short of bandwidth, with the limit |
| --- | --- | --- |
| Three round trips to the gateway | 120 ms | 120 ms |
| The gateway's next poll | up to 50 ms | up to 50 ms |
| The search: two passes of the brokers' network | 2 ms | 25 to 55 ms |
| The next window, which a late search has missed | 0 | up to 50 ms |
| The open: four passes, with replication | 21 ms | 70 to 125 ms |

That is about 400 ms at p99. The remaining outliers were the generator's, which needs 2.8 cores in the burst. With nine runs on 24 cores, or two on 6, p99 was 0.4 to 1.0 s, and traced joiners
dialled up to 630 ms late. With 12 cores for each burst, the same controller had 369 to 397 ms.

## Telling a queue from other delays

A model in virtual time (`internal/rpc/router/loadmodel_test.go`) multiplies the load by 6 for a broker that has three times that capacity, and raises its latency from 20 ms at the same moment.
The table counts the refusals among about 3,500 requests.

| Rule | To 100 ms | To 200 ms | Under real overload |
| --- | --- | --- | --- |
| The base is the fastest reply, and rises after 500 ms without a timely one | 1,655: a latency just at the target throttles for ever | 332 | Not run |
| All routers drain the queues twice a second, and measure the base | 0 | 109 to 524 | In the model, the base followed the queue, and joins took up to 680 ms |
| The first rule, and a full drain every 2 s of a backlog | 255 | 0 | Short of bandwidth, **a collapse**: p99 36 to 49 s, a third of the throughput, and up to 941 redemptions pending |
| **Pings ahead of the batches** | 0 | 0 | See below |

A network that drops packets has a bounded queue, so its fastest replies stay near 170 ms under any load. The third rule took that for the base, and let lucky replies raise the limit. A ping needs
neither disk nor follower, and so measures the cause directly. The target must be 400 ms only if all brokers' pings are prompt, since each replicates the others' load.

The allowance in the target, one run each with brokers short of bandwidth: 10 ms gave 397 ms, 20 gave 373, 30 gave 369, and 50 gave 463. Those runs sent a late open without waiting for the window.
Without that, 30 gave 389 ms, so it was dropped.

Two more rules came from traces, and were not measured alone:

- A link below its limit learned the others' queue as its usual reply time, and its target crept from 70 to 210 ms. Learning now stops for 2 s after the limit is reached, and is four times slower.
- In one run short of CPU, with an allowance of 20 ms, nearly empty rounds took 120 ms, and the limit fell to 1 KiB and 1,117 redemptions a second. The target now rises as the limit falls below the usual load.

## Result

Runs were staggered on 32 cores. "Not overloaded" is the test's own verdict, and is marked with †.

| Short of | Router | First commitment p99, direct | HAProxy | Redemptions a second, direct | HAProxy |
| --- | --- | --- | --- | --- | --- |
| Bandwidth | Old | 4,915, 2,081, 3,342, 2,359 ms | 3,572 ms | 5,116, 5,130, 5,115, 5,272 | 4,606 |
| | New | 410, 385, 377 ms | 426 ms | 5,158, 5,400, 5,359 | 5,032 |
| CPU | Old | 999, 1,589, 1,294, 1,932, 487†, 885†, 1,425† ms | 434† ms | 13,708, 15,298, 15,645, 12,277, 16,987, 16,532, 16,521 | 16,919 |
| | New | 770, 582, 1,573, 639†, 279† ms | 475† ms | 13,215, 17,535, 15,937, 16,415, 17,333 | 17,043 |

The runs with 1,573 and 279 ms were being profiled. A version that refused offers from a backlog of 250 ms, and by mistake released requests with each pong, had 365 to 373 ms short of bandwidth. Short
of CPU it had 541†, 918, 451† and, behind HAProxy, 498 ms, the last with only 9,846 redemptions a second.

Healthy brokers, at `--scale 0.03` with the real-network flags. Each pair ran side by side, with other load on the host.

| Workload | Figure | Old | New |
| --- | --- | --- | --- |
| `finale.json` | Service CPU | 123.0, 121.7 s | 119.4, 116.5 s |
| | p99 of first commitments | 227, 227 ms | 223, 227 ms |
| | p99 of redemptions | 186, 184 ms | 191, 186 ms |
| `redemption-burst.json` | Service CPU | 47.7, 47.5, 45.5 s | 46.7, 47.9, 46.6 s |
| | p99 of first commitments | 240, 299, 307 ms | 240, 344, 320 ms |
| | p99 of redemptions | 201, 217, 229 ms | 199, 254, 234 ms |
| | p99 of the generator's lag | 19, 38, 101 ms | 18, 295, 67 ms |
| `flash-failover.json` | Service CPU | 90.7, 79.5, 89.7 s | 89.7, 79.5, 96.1 s |
| | Stall after the leader is killed | 409, 666, 539 ms | 508, 562, 381 ms |

## Overshoot after prompt pings

The model's overload test failed in 7 of 82 runs, with joins of up to 388 ms against its bound of 300. I first blamed the order of simultaneous timers, which only selects the run. The limit keeps the queues so short that seven of eight pings
can be prompt during an overload. The target then became 400 ms, and the limit doubled in each round trip until two pings were slow.

| Remedy | Slowest join | A broker whose latency rises with the burst |
| --- | --- | --- |
| One slow ping suffices if it is the last | 351 ms in 150 runs | Not run |
| Saturation is held for 1 or 2 s | 236 ms in 800 runs | Up to 1,651 needless refusals |
| The limit rises by at most 1.2 for 0.3 s, or by 1.4 for 0.5 s | 244 ms, but one run of each had 138 and 55 errors other than `overloaded` | No refusal |
| **By at most 1.25 for 1 s** | 242 ms in 1,150 runs, with no such error | No refusal in 65 runs |

The figures above, and those at full size, precede this rule. With it, brokers short of bandwidth gave 385, 406 and 393 ms, and 418 behind HAProxy.

## What remains

- **Short of CPU, the tail is probably the brokers' own stalls.** On a quarter of a core, a garbage collection took 0.4 to 1.5 s. The CPU time of the same steady load also varied threefold between half seconds
  on this virtual machine, and two runs had joiners of 0.7 and 1.0 s before the burst began. That variation also sets the budget, so half the runs are not overloaded.
- Ignoring the pings gave 500, 643† and 344† ms. That may be better, but gives up the protection of brokers with a slow disk.
- [Two finales](full-size-runs.md#full-size-with-large-packets-between-the-services-hosts) have run with it at full size, but no burst.

## Wrong guesses

- The new gateways seemed to need 9% more memory. With both executables copied alike, the difference was about 1%.
- The model approved the rule that collapsed. Its broker has an unbounded queue and loses nothing.
- Two invocations of the script at once pin their limited processes to the same CPU. Five runs were void for that reason.
- The test takes the use of the resource for useful work. The brokers used 92 to 96% of their CPU with either router, so only the comparison shows the loss.
- The first pair of runs, with a burst of 4 s and 2.5 times the steady CPU, showed no cost: 3.1 s against 0.4 s, and a backlog that ended sooner.
- The 35 s behind HAProxy need not be the proxy's. Without it, and with 1.5 times the steady bandwidth, the old router had a p99 of 18 s, and two seconds without any redemption.
- The runs without a report were suspected of a fault in the router. The same happened twice with the old router: all brokers were killed when the throttle ended. `Pdeathsig` follows the thread that has started a process, and the
  throttle's goroutine had locked that thread. That may also explain the 40,430 pending redemptions.
