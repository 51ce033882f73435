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

## With neighbour pairing and a gateway pool

These runs are of e702d59, with `--viewer-rtt 40ms`, one run each. Three brokers had 8 cores each, the pool's hosts 4, and the generator hosts 8, with
three processes. The generators had each pool host's address in place of a load balancer. Other tenants took up to 43% of a gateway host's CPU time.

| | `finale.json`, scale 0.1 | `finale.json`, scale 1 | `redemption-burst.json`, scale 1 |
| --- | --- | --- | --- |
| Gateway hosts, their processes, generator hosts | 4, 16, 8 | 24, 144, 72 | 24, 144, 72 |
| Provisioned service cores | 40 | 120 | 120 |
| Power losses | A broker at second 85 | A broker at 85, a gateway host at 165 | None |
| Peak viewers; accounts | 232,311; 2 million | 2,323,021; 22.6 million | 2,300,598; 25 million |
| Cores per million viewers: gateways, brokers | 6.5: 4.0, 2.5 | 5.8: 3.9, 1.8 | 10.6: 5.9, 4.7 |
| Frames per viewer-second | 0.042 | 0.041 | 0.102 |
| First commitment, p50 and p99 | 209 ms, 311 ms | 209 ms, 512 ms | 223 ms, 541 ms |
| Open | 97 ms, 145 ms | 103 ms, 213 ms | 120 ms, 541 ms |
| Redemption | 96 ms, 150 ms | 103 ms, 221 ms | 122 ms, 520 ms |
| Seconds with a p99 above 250 ms; without first commitments | 179; 15 of 180 | 180; 24 of 180 | 61; 24 of 75 |
| Age of unredeemed tokens, p99 | 54.5 s | 54.5 s | 54.0 s |
| Generator lag, p99 | 5.4 ms | 8.8 ms | 37 ms |
| Memory of all gateways; of the largest broker | 2.4 GiB; 1.3 GiB | 22.1 GiB; 7.2 GiB | 22.0 GiB; 8.6 GiB |
| Busiest second of the gateway hosts and of the broker hosts, with tunnel and kernel | 3.9 and 4.3 cores | 39 and 12 cores | 50 and 16 cores |
| Violations; pending redemptions | 0; 0 | 0; 0 | 0; 0 |

Each failed host restarted after 10 s. `bench sample` ends with its host, so the finales' cores come from a separate reading of `/proc` in each second, and
the full-size frame count lacks one host in 24. At full size, only a broker's log was on the disk that drops unsynced writes.

**First commitments miss 250 ms.** Without second 0 and the seconds of the faults (84 to 99, and from 164), the full-size finale's p99 values are 389, 188 and 195 ms.
The brokers were not the cause in a sample of 10 s during set-up, in which every entry took under 250 ms and 99% under 50 ms. At about that time, one
gateway host, short of CPU time, retransmitted 10% of its segments. Both finales also begin with slow first commitments, 1.9 and 3.2 s in second 0, whose cause was not found.

**The burst no longer collapses.** It acknowledged up to 2.2 million redemptions a second, and 2,300 in the second after the last departures had been answered. Two seconds had a
p99 above 1 s, at most 1.7 s. Two generator hosts lagged by 7 and 11 s at p99, although the p99 of all is valid.

**A broker's loss** moved its shards within about a second. At full size, the slowest open took 1.2 s and the slowest first commitment 3.3 s. `stall_ms`
was 11.8 s, and 13.5 s at scale 0.1, where five of the eight generator hosts saw at most 0.9 s. That tail comes almost wholly in multiples of 64 redemptions, the size of a full request,
and shorter ones occur without a fault. The likely cause, not confirmed, is the rate limit on accounts with hundreds of chains.

Two faults remain:

- While the restarted broker loaded its state, two seconds had a first-commitment p99 of 1.7 to 1.8 s. Its tracker is the suspect, since gateways may use it before the broker has CPU time to spare.
- A gateway host that loses power sends no reset, so an idle viewer notices only at its next request, which can be a minute later. The p99 of opens and redemptions
  was 1.4 s in that second, and 0.6 to 0.74 s until the run ended 14 s later. The lost viewers therefore do not return within 15 s. The report cannot separate them from the others.

What went wrong in the method:

- `bench` could not drive a cluster that has only a pool, and its sampler miscounted a gateway with several processes. Both were fixed first.
- **The first burst was invalid,** with a generator lag of 67 s. Set-up had 2 minutes, from the 95 s that it took at scale 0.1, and needed over 3. Most of the audience then left within
  seconds, with a redemption p99 of 14 s, no violation and nothing pending. The other two set-ups took up to 238 s, so allow 5 minutes.
- Funding 17.7 million idle accounts from one host took another 211 s. A broker then needed 10 to 12 GiB of disk.

Not run: 64 provisioned cores, the burst with capped links, `flash-failover.json`, `reconnect.json`, and `faults.json` in three sites.

## With faster failover

These runs follow the changes in [trackers.md](trackers.md#when-a-broker-loses-power) and [gateway-failover.md](gateway-failover.md#a-gateway-host-that-loses-power). Each is one run with
`--viewer-rtt 40ms`. Other tenants took up to half of a host's CPU time. Before each power loss of a finale, the host was also cut off, for 9 s (broker) or 20 s (gateway), so that it sent no reset.
CPU times come from `/proc`.

### Rehearsals at scale 0.1

Brokers had 4 cores each, and three or four gateway hosts 12 or 17 in all. The code changed between these runs.

| Run | Result |
| --- | --- |
| Burst, brokers' links capped at 160 Mbit/s | The links were full. Redemption p99 13.9 s, first commitments 795 ms, and normal 2 s after the last departure |
| Finale with both power losses, first try | Invalid: set-up ended late, and one generator host lagged by 6.6 s |
| The same, later | Broker: slowest open 877 ms, first commitment 986 ms. Gateway: all back in 13.7 s, the others' p99 328 ms. Each host had two addresses, so a few joiners drew the dead one twice, and waited for up to 24 s |
| `reconnect.json`, first try | Invalid: 16,000 simultaneous handshakes on each generator host gave a lag of 56 s. A generator now makes 256 at a time |
| The same, later | All back in 14.6 s, the others' p99 414 ms. Lag 178 ms, or 22 ms without the second of the disconnection |
| `flash-failover.json` | p99 of first commitment, open and redemption 393, 219 and 242 ms. One generator host of six was lost beforehand |
| `faults.json`, replicas in three sites, one 30 ms away | Slowest request 1.16 s after a power loss, 1.05 s in a pause and 1.11 s in a partition; 0.43 s for opens and redemptions around an empty or old disk; 9.6 s after all brokers lost power for 5 s. That generator host was lost during the run, so its accounts were not checked |
| `catch-up.json`, 20 million accounts | The broker led again 8 and 9 s after its start. Worst second meanwhile: first commitments 434 ms, the others under 200 ms. The seconds of the two kills had 664 and 459 ms |
| Finale on one gateway host of 5 cores, twice | Set-up ended 36 and 17 s late. Opens and redemptions had a p99 under 200 ms, and the host used at most 3.1 cores |

None had a violation or a pending redemption. The last row suggested that 40 gateway cores might carry the full size.

The slow first commitments in second 0 of earlier finales were the generator's: a garbage collection, started 8 s before the run, was still holding up the schedule on 7 of 80 hosts.

### Full size

These are of e434f63, with three brokers of 8 cores, gateway hosts of 4, and 50 generator hosts of 8 with `GOGC=300`. The ledger grew from 20 to 37 million accounts over the runs, which are in order.

| Workload | Service cores | p99 of first commitment, open, redemption | Generator lag | Notes |
| --- | --- | --- | --- | --- |
| Burst | 104 | 3.2, 11.1, 13.6 s | 9 ms | Overloaded, with a backlog for 15 s; nothing pending |
| Finale, both power losses | 136 | 320, 160, 176 ms | 4 ms | 4.30 + 1.85 cores per million; 0.045 frames per viewer-second |
| `flash-failover.json` | 136 | 647, 500, 344 ms | 4 ms | The killed gateway's viewers were back in 12.3 s |
| `reconnect.json` | 136 | The others' p99: 291 ms | **221 ms** | Back in 14.2 s at p99, and 21.3 s at most. The lag is 4 ms without second 20, in which a million sockets close; that second and the next delayed the others by 2 to 4 s |
| Burst | 136 | 340, 197, 315 ms | 5 ms | No backlog 1 s after the last departure |
| Finale | 64 | Collapsed in set-up | **189 s** | 37 of 50 generator hosts reported; 6.0 million redemptions pending |
| Finale, both power losses | 88 | From second 35: 336, 170, 193 ms | 5 ms | Set-up ended up to 35 s late. 3.88 + 1.83 cores per million |
| Finale, with set-up slowed to 12,000 viewers a second | 64 | Collapsed in set-up | **222 s** | 37 of 50 generator hosts reported; 6.6 million redemptions pending |

No report had a violation, and no leader changed without a fault.

| Power loss | 136 cores | 88 cores |
| --- | --- | --- |
| Broker: slowest first commitment, open, redemption | 1,107, 996, 970 ms; 5 of that second's 6,708 joiners took over 1 s | 1,038, 851, 889 ms |
| Gateway: viewers; p99 and last return | 61,419; 13.8 and 13.9 s | 103,315; 13.8 and 34.6 s, with 12 above 15 s |
| Gateway: the others' p99; first commitments in the worst second | 178; 406 ms | 205; 778 ms |

On 136 cores, the broker's restart gave first commitments a p99 of 471 ms in one second, when its titles returned. After the gateway's loss, 339 of the others' 18.7 million requests took 1 to 30 s; they were not traced.
Away from both faults, first commitments had a p99 of 299 ms, and no second met 250 ms. Opens and redemptions missed it in 2 seconds.

**The test network sets the number of hosts.** Each host's tunnel uses at most one core, which carries about 60,000 packets a second each way. In the finale on 136 cores, the gateway processes used 8.9 cores, the tunnels 12.7,
and the hosts 40 in all. In the first burst, one broker's host lost 3 to 4 cores to other tenants, the fullest gateway host had 1.47 times the mean, and the tunnels of several were full. That broker's host was replaced and 8 gateway hosts were added
together, so their effects are not known apart.

**Set-up is harder than the finale.** It pairs up to 50,000 viewers a second, ten times the finale's joins, and filled the tunnels on 64 and 88 cores. On 88 the service recovered within two minutes. On 64 it had not after seven, although
some generators had given up. The guess that only set-up ruled out 64 cores was not borne out, since a quarter of that rate collapsed too. Keep-alive probes are about half of the steady packets, are repeated every 2 s while unanswered, and are not shed, so they probably prolong such an overload.

## With one connection and one frame a period

All runs had the real-network flags, three zones 2 ms apart, brokers of 7 cores, gateway hosts of 2 cores with their default of 9 processes, and 40 generator hosts of 8 cores.
Funding 20 million accounts from one generator host took 94 s. These are the attempts.

| Run | Commit | Outcome |
| --- | --- | --- |
| Rehearsal at 0.1, two gateway hosts | 42a557a | One generator host of five gave up: the newest-first handshake queue had starved a viewer for two minutes. The others saw p99 values of 348, 256 and 220 ms |
| The same with windows of 25 ms | | Invalid: set-up ended 35 s late |
| 63 cores, pairing 50,000 viewers a second | 7276353 | Invalid: set-up ended 208 s late, but it did end, where the previous release had collapsed |
| 63 cores, pairing 8,500 a second | 98e48b5 | All load carried, nothing pending |
| 93 cores, with the loss of a zone | 1cc9b48 | Set-up ended up to 7 s late. The fault was meant for second 85, and came at 122 through a mistake in its schedule |
| 93 cores, `flash-failover.json` | 1cc9b48 | 18% of joiners had no commitment after 5 s. After one host with about 64,000 viewers was killed and restarted, 369,000 viewers reconnected. That was not traced; the rebalancing towards a restarted host is the suspect |
| 93 cores, `redemption-burst.json` | 1cc9b48 | Up to 1.7 million redemptions a second in the sampled seconds, and 87% of pairs formed. The previous release met 1 s, but on 136 cores |

| `finale.json` on 63 cores | |
| --- | --- |
| Peak viewers; pending redemptions; generator lag p99 | 2,322,930; 0; 7 ms |
| Cores per million viewers | 5.47, which is **not a valid key number** |
| First commitment, p50 and p99 | 201 and 713 ms |
| Open | 137 and 909 ms |
| Redemption | 135 and 2,785 ms |
| Frames and packets per viewer-second | 0.043 and 0.157 |
| Mean busy cores of the gateway hosts, by their kernels | 26.4 of 42: gateways 7.6, tunnels 8.3, the kernel and the rest 10.5. Other tenants took another 4.6 |
| The same of the broker hosts | 6.5 of 21: brokers 3.8 |
| Memory of all gateways; of all brokers | 22 GiB; 24 GiB |

From about second 100, other tenants took up to 92% of one gateway host, and most of its viewers moved to other hosts. Before that, the three p99 values were 696, 369 and 315 ms.
On 93 cores they were 434, 274 and 266 ms, from second 10 to 120.

| The loss of a zone on 93 cores | Measured | Goal |
| --- | --- | --- |
| Viewers connected elsewhere, p99 in the second of the loss and in the next | 877 and 283 ms | A stall of at most 1 s |
| Their p99 from 2 s after the loss until the exits | **926 ms** | 500 ms |
| Their p99 during the exits | **21 s** | 500 ms |
| Joiners' p99 before the exits | 8.3 s | |
| The 813,000 viewers that reconnected: median and p99 | 52 and **118 s** | 90 s at p99 |
| Redemptions left in wallets after the drain | **22** | 0 |

The brokers' links were not capped in the rehearsals, and the full-size runs began although no rehearsal had met 250 ms.

**Set-up is more work than it looks.** A host of 2 cores completes about 1,150 handshakes a second. An initial viewer then needs about 12 frames to pair, and the host saturated at
about 10,000 frames a second, twice its steady load. So pairing 100,000 viewers takes a host 200 s, whatever rate is asked for. `--set-up-rate` now asks for less.

**A wrong reading.** The hosts' TCP counters showed 7 segments for each frame, which looked like a storm of retries. The generators' own sockets counted about a third of that.
The likely reason is that the counters include the tunnel's own connections.

**Where the latency goes** was not traced request by request. In the 63-core finale, gateway hosts were 63% busy on average, other tenants took another 11%, and the gateway processes were
under a third of the busy time. The brokers' hosts were 31% busy. Adding 70% more gateway hosts lowered the first commitments' p99 only from 696 to 434 ms. A joiner's packets cross the tunnel six times,
and each crossing needs a core on a host whose two are shared with nine gateway processes. Hosts with more cores were not tried.

**The slowest requests** of that finale coincide with one host that lost up to 185% of a core to other tenants from second 100. Its connections fell from 121,000 to 26,000 within a minute, and in those seconds
the p99 of all redemptions was 3.3 s, which is the client's 3 s before it dials another host. That failover worked without any injected fault.

**The loss of a zone** cost the other zones' viewers one slow second. From 4 s after it, the returning viewers' handshakes, about 14,000 a second on 24 hosts, raised their p99 to about 1 s. When a million viewers
also left, the hosts saturated, and retransmitted up to 30,000 segments a second. Admission control did not prevent that, and cannot shed departures. Its CPU signal also needs waiting connections
from 64 addresses, and the generators had 40. The report counts reconnections from the planned second, so 37 s were subtracted.

## The 369,000 reconnections, and the network's own tail

Every host shed 0.3% of its viewers a second towards a restarted one, whatever the size of the fleet. For 2.3 million viewers that is 6,900 a second, or 369,000 in 54 s, and without a balancer
only one in 36 reaches the new host. The rate now follows the share of hosts that are new. The cause is inferred from that arithmetic; no full-size run has the change.

A later rehearsal of c043009 at scale 0.15, with three gateway hosts, was invalid: set-up ended 29 s late, and ten generator hosts had too few ephemeral ports for the join wave.
In seconds 30 to 90, ICMP round trips from one generator host had a median of 2 ms, and a p99 of 109 and 85 ms to the 2-core gateway hosts, 175 ms to the 4-core one, 55 ms to a broker
and 76 ms to another generator (about 2,950 each). So much of the tail may arise outside the service. A valid run should repeat that measurement.

## Hosts of 3 cores

### Rehearsals

A gateway host's time goes mostly to packets. At 92,000 viewers, with the finale's peak joins and as many exits, a 2-core host passed 44,000 packets a second. Its gateways used 45% of a core, the tunnel
with the TCP input that it runs 45%, the machine's virtual network and the rest 60%, and 25 to 50% was stolen. Much of that theft is not other tenants': it was about a fifth of every saturated host, so it is probably the hypervisor's own
work for those packets. The tunnel is one thread, which limits a host of any size to about 75,000 packets a second. So 2 cores lack CPU, 4 cores in a fleet of 64 lack tunnels, and 3 are the compromise.

One finale at scale 0.255 then compared three pairs of hosts. Each generator host dialled one pair, and all shared the brokers.

| Cores; peak viewers of a host | Stands for | p99 of first commitment, open, redemption | ICMP p99 in the join wave; in the exits |
| --- | --- | --- | --- |
| 3; 143,000 | 63 cores | 565, 401, 385 ms | 36 to 88; 100 to 149 ms |
| 3; 86,000 | 96 cores | **240, 221, 213 ms** | 11; 9 ms |
| 4; 67,000 | 153 cores | 262, 246, 233 ms. Other tenants took half of a core | 25; 18 ms |

Three faults came out of these rehearsals.

- **A cascade.** On the 2-core hosts, a process that was short of CPU took its own delay for silent brokers, found a host that still reached them, and disconnected its viewers. Their handshakes did the same to that host.
  Within 100 s, three quarters of the audience had no connection. A gateway now sheds viewers only while neither host is congested. In later overloaded rehearsals the same warning appeared, and the audience stayed.
- **Set-up starved a viewer,** because a closed loop of logins kept the gateways' queues above a second, where they serve the newest first. `--set-up-rate` now bounds those logins.
- **Every earlier run had the wrong configuration.** The generators' private addresses were in the default `trusted_proxies`. So they received the keep-alives of proxies, which with their acknowledgements were about a sixth of the viewers' packets in a capture,
  and no SYN of theirs was ever dropped. I began to build "keep-alives only for proxies" before I saw that it existed.

The loss of a zone at scale 0.111, with three hosts and the brokers' links capped at 180 Mbit/s, shows the last one's effect:

| Generators | The others' p99 in a typical second, from 10 s after the loss until the exits | Reconnection p99 | Pending |
| --- | --- | --- | --- |
| Trusted | 324 to 455 ms | 143 s | 233 |
| Not trusted | 254 to 299 ms | 120 s | 0 |

Both collapsed during the exits, as did the burst on all three hosts. Once a host's packets exceed its tunnel, the tunnel queues them for 10 to 20 s instead of dropping them, as ICMP shows. TCP then retransmits every segment
several times, up to 19,000 a second on a host. The queue drained about 30 s after the load had ended. The full-size runs began with only the plain finale on 96 cores having met its target.

### Full size, with an MTU of 1,500 between all hosts

These runs are of 5e17408, with three brokers of 5 cores, 36 generator hosts of 8, and no added delay between the zones. The network's least round trip was 3 ms. No report had a violation.

| Service cores; gateway hosts | Set-up rate | Outcome |
| --- | --- | --- |
| 63; 16 | 9,700 a second | **Collapsed in set-up.** Generator lag 237 s; 14 of 36 generator hosts reported, with 4.35 million redemptions pending |
| 96; 27 | 17,000 | Collapsed in set-up, and was ended |
| 96; 27 | 9,000 | **Collapsed from about second 115.** Lag 14 ms; p99 of 95, 107 and 117 s; 464,377 pending; 9.80 cores per million viewers |
| 96; 27, with the loss of a zone | | Overloaded before the fault. Lag 60 s; 11.3 million pending |

In the third run, a typical second of the join wave had a first-commitment p99 of 700 to 900 ms, and ICMP one of 41 to 110 ms. Gateway hosts used 1.3 to 1.95 of their 3 cores, and brokers 2.9 to 3.5 of their 5.
From second 55, one gateway host lost over a core to steal time and saturated. From second 87, one broker lost up to 2.2 cores, and redemptions queued. Half a minute later, every tunnel had a queue of 3 to 17 s and
every gateway host retransmitted about 10,000 segments a second. **That overload had not ended when the run did.** How a slow broker filled the gateways' tunnels was not traced.

Five things differed from the runs that had carried the load on 63 cores: the code, smaller brokers, larger gateway hosts, the chains that the aborted runs had left, and perhaps the MTU. Changing them together was a mistake.

### Full size, with large packets between the service's hosts

The MTU of 1,500 was not needed: `bench` already limits the viewers' segments, so it only multiplied the packets between gateways and brokers, in tunnels that pay for each. These two runs had an MTU of 60,000, brokers of 8 cores,
24 gateway hosts, a fresh ledger and [the new limit on unanswered bytes](broker-overload.md), which is commit ca13f1d. `docs/performance.md` has their figures.

The finale was carried, although one broker lost 3.6 of its 8 cores to steal time for 50 s, which is the event that had preceded the collapse. One gateway host saturated during the exits, with 11,500 retransmissions a second, and that did
not spread. Again several things changed at once, so **which of them prevents the collapse is not known.**

Steal time was 27% of the gateway hosts' demand, and 38% of the generators'. The five generator hosts with the largest reports raised the lag's p99 from 19 to 54 ms, and that of first commitments from 516 to 721 ms.
The cost was 7.25 cores per million viewers, against 5.47 on 63 cores. The fleet had 336 gateway processes in place of 189, and other processors; their effects were not separated.

The loss of a zone was late again, by 22 s, and lasted 75 s: its schedule was relative to a moment that came later than I had estimated. Set-up had only 267 s for the same reason, and needed up to 362. Schedule a fault early, and let it wait for an absolute time.
All six of the lost broker's shards had a new leader within about a second. The 16 remaining hosts then held 123,000 viewers each with 1.6 to 2.1 busy cores and short queues. During the exits, 10 of them had
round trips with a p99 of 4 to 12 s. A departure cannot be refused, and the pairs that it ends are formed again, so **a fleet that must survive both needs more hosts,** or fewer packets for each exit. Limiting TCP's retransmission
timeout to 4 s, which shortens the recovery from a cut, probably prolongs such a queue. That was not tested.
