# Which of the gateway's overload controllers remain

## The problem

The gateway's reactions to a collapse date from before [clients spread their bursts](spreading-bursts.md), so some might be needless. Each was switched off in a copy of commit 30e0f360,
with [the method of the baselines](burst-baselines.md). **Every figure is one run with seed 1,** of five side by side on six cores.

## Measurements

| Switched off | Scenario and budget | With the controller | Without it | Decision |
| --- | --- | --- | --- | --- |
| The pacing of a surge's pairs | `flash`, 0.6 | First commitment p99 of 0.58 s | 45 s | Needed |
| Admission by the state of the path and by the queue | `flash`, 0.35 | 6% of the payments missed, and nothing pending | 12%, with 26 redemptions pending | Needed |
| The estimate of the queue | `flash`, 0.6 | p99 of 0.58 s | 0.43 s | Kept for now |
| | `zone`, 0.35 | 5.9% of the payments missed | 5.7% | |
| The limit of 150 ms for probes after saturation, and the 30 s in which the estimate is ignored | `flash`, 0.35 | 7,232 connected at second 220 | 6,756 | Kept |
| | `zone`, 0.35 | 5,017 | 5,043 | |
| The same, the postponement of output, and the longer timeouts of silent viewers | `zone`, 0.35 | 5,017, with 7,379 payments a second | 4,847, with 6,817 | Kept |

The runs of the last three rows count only until second 220, when a clean-up script deleted their clusters' files. The limit by CPU, the SYN filter, the limit on retransmission timeouts and the limit of
unanswered bytes were not switched off. Their evidence remains that of [the first design](overload.md), [K17](../bugs/K17-long-packet-queue.md) and [broker overload](broker-overload.md).

**Nothing was deleted.** The estimate of the queue (`hub/queuedelay.go` and `respondToQueue`) is the one candidate. It gained nothing here, and [it slows a restart](../bugs/K174-overload-latency-goals.md).
But it was built for a join wave of 60 s at 1.5 times the steady load, and the two runs of that wave were void, because of the same script and a starved generator. That comparison, with three seeds, should decide.

## An earlier postponement

A host whose queue has passed 200 ms stays saturated for about 80 s, since each frame and each reply is then sent up to seven times. The guess was that withholding the replies at once would end that in seconds.
The variants postponed output after one second in which at least four probes had no timely answer, in place of 15 s without an answer within 7 s.

| At a budget of 0.35 | `flash`: payments missed | Connected in the last 10 s, of 9,419 | `zone`: payments missed | Longest queue of `zone` |
| --- | --- | --- | --- | --- |
| **As it is** | 6.0% | 7,788 | 5.9% | 10 s, which is full |
| Timely means 350 ms | 5.4% | 7,805 | 5.7% | 7 s |
| Timely means 150 ms above the usual delay | 4.0% | 8,582 | Not run | |

The queue did drain in about 20 s in `flash`. But each release formed it again within 6 s, since released viewers send their backlog, and admission stayed at 2 to 5 connections a second on each host.
No variant recovered by second 240. The second gains about 40 s, but any pause of a gateway's process for a second would start it, so it was not kept on one run.

The limit is elsewhere. A host's spare 550 packets a second carry 13 joiners, and `flash` brings 40. The queue grows from 50 to 200 ms in about 0.3 s, and admission decides once a second.
Staying out of the collapse would take probes and decisions about ten times a second during a surge, which was not built.

## The rules in detail

The manual no longer lists these. Admission changes its rate as follows.

| Condition | The rate |
| --- | --- |
| During a surge of connections, every ping takes 100 ms longer than usual | Falls by 20% each second from the second one, or by 75% behind a queue of 200 ms |
| The pings that take over 350 ms are 30 points more frequent than usual | Halves each second |
| More than a second of handshakes waits for the CPU | Follows the rate at which they complete |
| The pings are timely again | Returns to three quarters of the rate at which the queue formed, and then rises slowly. The limit ends after 30 s without a waiting connection |

A host always admits one connection a second for each 1,000 of its viewers, unless nearly every ping is late or the queue exceeds 200 ms. Only live viewers with a login count as
evidence, so the dead connections of a failed balancer throttle nobody. A process with fewer than 64 accounts admits everyone.

A crashed gateway on Linux resets its connections, except those with TLS 1.2 or `gateway.tick = 0`, since the kernel would repeat their FINs in bursts for 10 minutes.

Sockets and logs serve in order of arrival, so a gateway process keeps excess load in a queue of its own, where joiners can pass it. It limits the unanswered bytes of each
broker. Each round trip scales that limit by the ratio of a target to the reply time, by at most a factor of 2, or upwards by 1.25 in the second after saturation. While requests wait, a ping precedes them in each window.

| Pings | Meaning | Target |
| --- | --- | --- |
| 2 of any broker's last 8 are 5 ms slower than its fastest, or 8 have not yet returned | Brokers may be short of CPU or bandwidth | 1.5 times the usual reply time plus 30 ms, and more once the limit is below the usual load |
| Otherwise | Less load would not help, as with a slow disk or a distant follower | 400 ms |

| Request | While the limit is reached |
| --- | --- |
| A session or a first open | Passes the queue, 6 times a minute for each account and process |
| One that has waited for a new leader | Leaves at once |
| An offer or an interim redemption | Is refused once the queue is 700 ms long |
| Any other | Waits for up to a second, and is then refused as `overloaded` |

If the load or the reply time rises severalfold at once, requests can wait up to 0.7 s longer until the limit has followed.
