# Running at full size

## Problem

The target is 2.3 million viewers on 64 provisioned cores. The machines at hand were small virtual ones whose traffic passes
through a user-space tunnel on each machine. The tunnel's CPU time is not in the key number, but it needs the same cores.

## Runs of `finale.json`

| Scale | Gateway machines | Result |
| --- | --- | --- |
| 0.1 | 3 of 2 cores, the target's share | Never reached second 0. Connecting took 95 s, and the machines had no idle time: 43% of a core for the tunnel, 25% for its helper, and 15 to 25% stolen by the host |
| 0.1 | 9 of 2 cores | All load carried; 13.2 cores per million. In steady state the tunnel cost four times as much as the gateways |
| 1 | 80 of 2 cores, 160 gateways | Healthy for 140 s, then collapsed when a million viewers left: 88% of pairs, p99 of 62 s, no violation |
| 1 | 60 of 4 cores and 48 of 2, 168 gateways | All load carried; the figures of `docs/performance.md` |

The third run had the same viewers per machine as the second, and was expected to behave like it. The brokers were the first
suspect, wrongly: 99.7% of their entries took under 250 ms. The likely difference is that each tunnel had 100 peers instead of 10, and so
batched less. That was not measured; nearly doubling the gateways' cores removed the collapse.

A departure is dear. Each one ends about 12 pairs, half of which form again at once, so the leave phase opens 320,000 chains a
second against 137,000 before it.

## The collapse

`redemption-burst.json`, in which everyone leaves within 30 s, collapsed on the larger cluster too. From second 50 almost no viewer
was connected, yet the services still used more than 33 cores, and 11.8 million redemptions were pending when the run gave up.

The first diagnosis, from the reports alone, was a storm of reconnections. One fix for it was written and withdrawn: end a round after two
timeouts, then wait 32 s. With a short directory, two silent gateways would then hide a live third for ever. That storm could be reproduced
and was fixed, but the next full-size run collapsed just the same, on the brokers' links. [congestion.md](congestion.md) has both.

## With the faster gateway and broker

At e5b69e0, on 146 gateway machines of 2 cores and 107 generator machines, the finale fell from 12.4 to 9.6 cores per million viewers (gateways from
10.4 to 7.7, brokers from 2.0 to 1.9). Its p99 latencies did not move: 672, 352 and 328 ms, against 688, 340 and 303. They seem to follow the
machines and the tunnels rather than the service's CPU time. First commitments in `flash-failover.json` got worse, from a p99 of 2.3 s to 3.2 s, with 13% fewer
gateways. At a tenth of the size, the generator hosts with the most lag had the slowest joiners (3.3 s, against 0.3 s on the best), so
generators are part of it. Four generator processes on each host, in place of two, did not cure it.

At e2b1a25, `reconnect.json` at full size brought 99% of 981,000 viewers back within 10.7 s. The p99 of all opens reached 23 s, and was normal
after 31 s. That run was not repeated.

## Faults on real machines

Three brokers on their own machines, under steady load for 270 s, with every account checked afterwards. Neither run had a
violation or a pending redemption.

The first run, with 40,000 viewers, found a bug that no local test had: capping one broker's disk at 20 operations a second held its
shards' requests for 11 to 17 s. Its syncs were slow but never hung, so it kept its leadership. A leader now applies without waiting
for its own sync, and hands over after three slow ones. The second run, with 101,000 viewers, has the result:

| Fault | Worst p99 of redemptions in one second |
| --- | --- |
| Power loss of one broker | 0.70 s |
| Partition of one broker | 0.88 s |
| One-way partition | 1.00 s |
| One disk capped at 20 operations a second | under 0.3 s |
| Power loss of all brokers, restarted after 5 s | 7.0 s |
| A broker's machine destroyed, and replaced by an empty one | 0.84 s |

## A soak that looked like a leak

In the one-hour soak, open chains rose from 250,000 at the first seal to 390,000, and kept rising. The first guess was that one epoch
with a late deadline blocked the seals behind it. The accounts showed otherwise: of 35,000 chains sampled, none was overdue. Nine accounts
among 4,000 held about 3,000 chains each, which is the cap of 1,024 for each of the three spend windows before a seal, and all others
held at most 17. The generator's cheaters abandon chains on purpose and never leave, so their number grows with the length of a run.
