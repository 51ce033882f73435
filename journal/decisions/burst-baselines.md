# Measuring bursts, and their baselines

## The problem

[The full-size run](where-the-time-goes.md) collapsed when the packets of the gateway hosts rose by half, and nothing recorded why. The report counted only the packets
that viewers sent, in steps of 10 s. No workload had an autoplay. This entry describes the new measurements, and gives the figures of the client before any work on bursts.

## What was built

**The `switch` event does what a page does.** The page closes its `Peer`, which withdraws its announcement, ends every pair, retires its handle and redeems. It drops the title's chunks,
and starts a new `Peer` on the same `Connection`. `sim` makes those calls (`sim/page.go`), and `bench` makes the client's calls that they lead to (`bench/switch.go`).
Pairs that outlive a title will change `endTitle` and `startTitle` in `bench`, and `SwitchTitle` in `sim`. An episode has the generator and the event loop of its earlier title, so both ends of such a pair stay together.

- Each title switches over the event's whole span. Taking the titles one after another would make a swarm's rate depend on the scale, which sets the number of titles.
- A page whose `Seeder` serves earlier titles gives that title the connection, and dials a new one. That is optional, and the event keeps the connection, so `sim` does not do it.
- In `sim`, the next player waits until the earlier peer has ended its pairs. A page plays from the CDN meanwhile, so `sim` overstates the start-up time of a switch.
- A gateway cancels the released chains of any viewer that has left its swarm, without a reply. The check of the accounts therefore treats a switch as an exit for chains that never paid, and is otherwise unchanged.

**Packets come from each viewer's socket,** as `TCP_INFO` gives them once a second. A firewall's counters need root, and an interface's include other traffic. Reading a socket took 3.3 µs on a busy host, and the generator
of `exits` used 49.8 s of processor time in place of 0.5.0's 45.7 s. Counters of nftables on the gateways' ports were the independent check:

| Run of 150 s | The report | nftables | Peak ratio by each |
| --- | --- | --- | --- |
| `autoplay`, unlimited | 428,641 | 428,586 | 5.44 and 5.42 |
| `burst`, unlimited | 262,835 | 263,688 | 3.15 and 3.13 |
| `flash`, unlimited | 433,208 | 433,135 | 13.5 and 13.6 |
| `zone`, unlimited | 375,388 | 379,135 | |
| `autoplay`, at a budget of 0.75 | 520,970 | 526,038 | 3.35 and 3.76 |

Under a budget, the report's peak is lower, because it counts a gateway's packet when it has passed the queue. So compare peaks without a budget.

**The client names the cause of each frame** (`Observer.Frame`). A frame's content cannot tell a retry or a periodic frame from any other. Without a fault, the sums were within 0.05% of the gateways' own count of frames.

**The first definition of the peak ratio was wrong for `sim`.** It took the busiest 3 s of the run, over all seconds before the event. `sim` starts with a burst, so it gave 6.1 for the exits and 6.4 for an autoplay.
The peak now counts from the first event, and the baseline is at most the 55 s before it.

## Method

Each scenario is `finale.json` at scale 0.004, with 9,200 viewers at the most, for 150 s, with `--viewer-rtt 40ms --connect-delay 700ms --unreachable-pairs 0.2` and seed 1. Three brokers and three gateway hosts run in a network namespace.
A budget is in packets a second for each of those viewers, in both directions. Each gateway host gets a third of it, behind a queue of 10 s. Counts below are at full size.

| Scenario | Events |
| --- | --- |
| `exits`, `burst` | From second 30, a million viewers, or all, leave in 30 s |
| `autoplay` | From second 30, 535,000 viewers switch in 10 s |
| `flash` | From second 30, 300,000 join in 10 s. A broker is killed at 34 for 20 s, and a gateway at 70 for 10 s |
| `zone` | `exits`, after a gateway and a broker have fallen silent at second 10 |
| `slow-broker` | From second 30, a broker has 1.5% of a core for 45 s |

A run passes with no violation, nothing pending, a first commitment's p99 of at most 1 s, at most 1% of the joiners unmatched, 97% of the payments, 95% of the pairs, and a token age of at most 60 s, or 120 s with faults.

**Every figure is one run,** on 24 virtual cores that other work shared. "Load" is the range of the host's load average. The generator's lag stayed below 6 ms in every run of `bench`, and none had a violation or a pending redemption.
One run of `autoplay` was discarded: the shared disk stalled for 3 s, all brokers reported it as hung, and the run failed with no budget. Later clusters were in memory (tmpfs), and runs on the disk are marked with *.

## Without a budget

These runs are of commit 571cb6a6, and all passed. An event's cost is the packets above the steady rate of the viewers that were connected.

| Scenario | Steady packets for each viewer-second | Peak ratio | Peak for each of 9,200 viewers | Cost | Load |
| --- | --- | --- | --- | --- | --- |
| `exits`* | 0.251 | 1.66 | 0.42 | 12.5 for each exit | 62 to 113 |
| `burst`* | 0.252 | 3.15 | 0.79 | 16 for each exit | 62 to 113 |
| `autoplay` | 0.251 | 5.44 | 1.37 | 46 for each switch within 15 s, with 12 opens. The rest of the run is quieter, which leaves 38 | 30 to 139 |
| `flash`, the joins | 0.246 | 4.05 | 0.87 | 43 for each join | 24 to 41 |
| `flash`, the killed gateway | | 13.5 | 2.89 | 22 for each reconnection | |
| `zone` | | 2.5 | 0.62 | 33 for each exit, with all of the failure's packets | 24 to 39 |
| `slow-broker` | 0.255 | 2.36 | 0.60 | 5.2 for each viewer | 24 to 39 |

The last two ratios are from the timeline, over the steady rate. Their faults are not in the workload, so the report has 1.67 for `zone`, whose baseline includes the failure, and `null` for `slow-broker`.

| Span | Frames | The largest causes |
| --- | --- | --- |
| Steady state, 30 s | 10,289 | `periodic` 36%, `replacement` 15%, `answer` 15%, `redemption` 11%, `cheater` 9% |
| `exits`, seconds 30 to 62 | 13,349 | `replacement` 33%, `exit` 21%, `periodic` 12%, `answer` 11% |
| `burst`, seconds 30 to 62 | 22,028 | `replacement` 48%, `exit` 31% |
| `autoplay`, seconds 30 to 45 | 25,972 | `join` 34%, `answer` 31%, `replacement` 17%, `exit` 6% |
| `slow-broker`, seconds 30 to 85 | 29,860 | `retry` 38%, `periodic` 17%, `replacement` 11% |

An exit causes one and a half frames of other viewers' replacements for each frame of its own. A slow broker's extra frames are retries, as was guessed for the full-size run.

## With a budget

These runs are of 0.5.0 (a9407ab8), but for `autoplay`, which is of 571cb6a6.

| Scenario | At 0.75, with the first commitment's p99 | Load | Other budgets that failed (load) | Budgets that passed (load) |
| --- | --- | --- | --- | --- |
| `exits` | **Passes,** 0.58 s* | 74 to 124 | 0.45 (30 to 139), 0.52 (167 to 196) | 0.6* (20 to 49) |
| `burst` | Fails, 60 s* | 74 to 124 | 0.87 (167 to 196) | 1.0* (34 to 72) |
| `autoplay` | Fails, 98 s* | 62 to 113 | 1.25, narrowly (122 to 214) | 1.5 (135 to 171) |
| `flash` | Fails, 107 s* | 77 to 127 | 1.25* (20 to 49), 2.0 (122 to 214), 3.0 (135 to 155), 4.0 (51 to 115), and 5.0 narrowly (12 to 33) | None of those tried |
| `zone` | Fails, 74 s* | 70 to 117 | 0.87 (63 to 151) | 1.0 (167 to 196), 1.25 (30 to 139) |
| `slow-broker` | Fails, 1.7 s* and 61 s in two runs | 70 to 117; 122 to 219 | 0.87, narrowly (49 to 112) | 1.0 (135 to 162) |

A scenario needs somewhat more than its peak without a budget, and half as much again where two gateway hosts carry it. So the killed gateway, and not the crowd, probably sets the budget of `flash`.
At 4.0 and 5.0 it missed only the first commitment's p99, with 2.3 and 1.3 s. 0.5.0 was not run without a budget.

## Real peers

These are runs of `sim` for 210 s, with the event at second 120. Those of `finale.json` have 460 viewers, `--connect-delay 700ms --unreachable-pairs 0.2` and commit 571cb6a6 or 5377ba8f, which differ only in the report.
Those of `internet.json` have 200 viewers and one title. All were on the disk, and none had a violation. The generator's lag was at most 13 ms, and the simulated network's 2.3 ms.

| Audience and event | Steady packets | Peak ratio (`bench`) | Peer share in the 10 s before; from 0, 10, 20 and 80 s after | Load |
| --- | --- | --- | --- | --- |
| Finale with 2 titles, exits | 0.238 | 1.78 (1.66) | 93.6%; 93.7, 93.4, 93.5 and 94.5% | 25 to 66 |
| Finale with 2 titles, autoplay | 0.241 | 4.84 | 94.5%; 85.9, 86.0, 92.7 and 90.6% | 49 to 66 |
| Finale with 40 titles as in `bench`, autoplay | 0.216 | 5.45 (5.44) | 64.6%; 56.6, 58.9, 61.6 and 60.3% | 169 to 204 |
| Internet, autoplay | 0.414 | 2.47 | 21.7%; 21.3, 17.5, 16.4 and 14.9% | 28 to 139 |
| Internet, one join | 0.410 | 1.97 | 15.6%; 17.1, 17.6, 16.7 and 17.0% | 141 to 204 |

- A switch costs 40 to 44 packets on the finale's network, close to `bench`. On the Internet model, where a viewer has one uploader, it costs about 20.
- **A ratio of `sim` below about 2 says nothing at this size.** The initial viewers' periodic frames stay clustered, so the baseline's own busiest 3 s were 1.8 to 2.3 times its mean. The agreement for the exits may be chance.
- On the finale's network, the peer share falls by 8 to 9 points, is within 3 after 20 s, and then stays about 4 points lower. Why it stays lower was not traced.
- The two runs of the Internet model differ by 6 points before their events, so one run of that size cannot show the effect of an autoplay on its peer share.
- Every kind of cheater has at least one member, so cheaters sent 20 to 30% of the frames in these runs. That raises the steady packets and lowers the ratios.
