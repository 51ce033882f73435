# Two lanes, and one acceptor for each host

Its timing is replaced by [rounds that a join starts](rounds-that-a-join-starts.md).

## Problem

The kernel spread new connections over all processes of a host. So every process had joiners, and had to wake, search and write to every broker in each
50 ms window, although nearly all of its requests could wait. Each process also made only about 20 handshakes a second, all with cold caches. At scale 0.1 with the
real-network flags, gateways were three quarters of 8.2 cores per million viewers.

## Method

As in [window-schedule.md](window-schedule.md), an experimental build switched each change by a hash of the wall time, here every second, and a robust regression gave
its effect. The load was the finale's steady state with its mean join rate, at scale 0.1, on an otherwise idle 32-core virtual EPYC, with two hosts of 8 processes. The
standard error is 0.9 to 1.3 points. The first run (147 s) still had two handshakes for each join, and the second (110 s) had one. Both preceded the periodic frame.

## What each change gained

| Change | Run | Gateways | Brokers | Kept |
| --- | --- | --- | --- | --- |
| Requests that no joiner waits for leave every 100 ms | 1 | -8.1% | -10.9% | yes |
| One process of a host accepts, instead of all from a shared socket | 2 | -14.2% | -4.7% | yes |
| Settlement every 500 ms instead of 250 | 2 | +1.2% | -1.2% | yes; an earlier run found -4% |
| Handshakes start only when the loop is awake (`experiments/batchedaccept`) | 1 | -5.1% | +0.5% | no: up to 30 ms for a joiner |
| One link to each broker for each host, as an upper bound | 2 | -2.7% | -2.9% | no |
| No empty Raft appends | 1 | -1.3% | +0.1% | no |
| Half of the Raft heartbeats | 1 | +1.4% | +0.1% | no |
| No TLS session tickets | 1 | -0.4% | -1.8% | no |
| The sync gate predicts from two windows ago | 2 | -0.9% | -0.5% | no |
| 10 ms of timer slack for a broker's monitor thread alone | 1 | +0.3% | -4.3% | no: it needs `CAP_SYS_NICE` |
| All services on 4 CPUs instead of 8 | 1 | +0.5% | -3.1% | no: only a benchmark has them on one host |

The second row overstates the gain over 0.3.0, whose processes each had a socket and did not all wake for each connection. Both lanes together took a 60 s finale
from 8.21 to 6.98 cores per million viewers (gateways from 73.1 to 63.0 CPU seconds, brokers from 26.6 to 21.7), in one run each. The p99 of a redemption rose from
126 to 184 ms, and that of a first commitment did not move.

**One link for each host** was bounded instead of built. The switch added one empty exchange with each broker to each process's window, which is what a shared link could
save at most. The bytes still have to be encrypted and copied, and passing them between processes costs wake-ups of its own. Brokers already had one write for each router,
and one frame and one sync for all shards, in each round.

## The acceptor

| Option | Verdict |
| --- | --- |
| A socket for each process, steered by a `SO_REUSEPORT` program | Indexes change when a socket closes, and the connections in a dead process's queue are lost |
| The supervisor accepts, and passes descriptors | Another wake-up and two system calls for each join |
| **One inherited socket, and an election in shared memory** | A successor finds the waiting connections in the queue. It also replaces the supervisor's HTTP probes |

[gateway-fleet.md](gateway-fleet.md) had rejected one socket because it wakes every process. That holds only while the Go runtime polls it, so a process now holds
a bare descriptor until it is elected.

The primary accepts until it is nearly full, and the first process with 6% free takes over, so the last processes stay empty. A 2-core host with 20,000 files now runs 9
processes for 177,000 viewers. An empty one had a 3 MB heap and 54 MB resident, and used 0.24 CPU seconds in its first 75 s, with its start.
A benchmark's set-up is a burst, which spreads its viewers over more processes than an evening would.

The first rule for helpers doubled them while any acceptor was busy, and so always reached all processes. Their number now follows the host's pending logins.

## Joiners on separate machines

With 2-core gateway hosts of 110,000 viewers, a first commitment took 220 ms at the median and 345 at the p99. These virtual machines send packets through a tunnel that uses their
cores, and their clocks can differ by tens of milliseconds. Two runs at the finale's peak join rate, with departures too, switched each change every 2 s. The figures are changes, in ms,
of each second's quantile. "In the gateway" runs from the accept to the reply.

| Change | Run | Median in the gateway | First commitment, p99 | Kept |
| --- | --- | --- | --- | --- |
| Windows of 25 ms for joiners | B | -23, -24 | -46 | from 48 processes |
| Windows of 12.5 ms, with the slow lane in 8 phases | B | -36, -35 | -51 | from 96 processes |
| Lower priority for the processes that do not accept | B | 0, -2 | 0, and +28 for redemptions | no |
| The processes of a host use alternate windows | A | -1 | 0 | yes, but see below |
| The slow lane reads its viewers 6 ms earlier | A | -1 | -20 | yes |
| The slow lane reads its replies 8 ms later | A | +2 | +16 | no |
| Joiners' replies are written before the others | A | -1 | +9 | no |
| A round starts 4 ms after the window instead of 7 | A | +3 | +15 | no; on one host it gained nothing either |

Run A had one host with about 110,000 viewers for 240 s, and B two with about 85,000 each for 150 s. The standard error is 1 to 2 ms for the median, but 12 to 14 ms for the p99, so only the
first two rows are clear. In B, a typical second's p99 fell from 312 to 261 ms, which still misses 250, and the whole run's was 360 ms. A third run was invalid: its set-up ended
about 45 s late, other tenants took a quarter of the gateways' CPU time, and joiners were still backlogged after 150 s.

The fixed cost of more rounds would be a large share at scale 0.1, so brokers divide the window by their number of gateway processes. That cost, 0.2 cores for each further
round in a window, is an estimate from [broker-rounds.md](broker-rounds.md). It was not measured at full size.

The guess that one burst of all slow processes delays joiners was not borne out. On one host at scale 0.1, alternate windows cost the brokers 5.8% and the gateways 1%, while the
earlier read saves the brokers 4.7% (55 s, standard error 2). One phase for all processes of a small cluster should therefore save about 2% of the total. That is not built.

## Result

`bench finale.json --scale 0.1` with the real-network flags, alternating the baseline b235986 with fa85ba8 on a 32-core virtual EPYC. Both builds had `drainConcurrency` at 4,096, which
shortens the time after the last second. Each cell has the baseline first. **Other tenants disturbed pairs 2 and 3,** and the baseline of pair 2 is invalid by its generator lag.

| | Pair 1 | Pair 2 | Pair 3 |
| --- | --- | --- | --- |
| Wait of the virtual CPUs for the host, s | 8, 23 | 1,614, 1,670 | 1,338, 434 |
| Generator lag p99, ms | 8, 6 | 430, 16 | 19, 14 |
| **Cores per million viewers** | **7.88, 5.35** | 13.52, 9.45 | 12.62, 8.76 |
| **Ratio** | **0.68** | 0.70 | 0.69 |
| Gateways' CPU, s | 215, 129 | 355, 225 | 343, 206 |
| Brokers' CPU, s | 79, 71 | 149, 128 | 128, 121 |
| Service memory, MiB | 3,963, 3,951 | 3,997, 3,983 | 3,968, 3,941 |
| Packets per viewer-second | 0.269, 0.128 | 0.270, 0.128 | 0.269, 0.127 |
| Steady frames per viewer-second | 0.057, 0.043 | 0.057, 0.044 | 0.057, 0.044 |
| Payments carried, % | 99.72, 99.70 | 99.69, 99.69 | 99.71, 99.69 |
| Pairs carried, % | 99.45, 99.45 | 99.38, 99.44 | 99.44, 99.45 |
| Unmatched joiners, % | 0.03, 0.02 | 0.06, 0.03 | 0.03, 0.02 |
| First commitment p99, ms | 401, 211 | 1,688, 340 | 504, 248 |
| Open p99, ms | 123, 191 | 381, 231 | 162, 207 |
| Redemption p99, ms | 133, 176 | 385, 207 | 166, 197 |
| Replacement p99, ms | 2,687, 2,392 | 3,277, 2,425 | 2,720, 2,392 |
| Slowest honest request, ms | 470, 457 | 3,751, 554 | 577, 695 |

Every run had no violation, and a p99 of 54.5 s for the age of unredeemed tokens. **The goal of 0.5 is missed.** Only the undisturbed pair met 220 ms for first commitments.

## Profile and roofline

The last profile is of a464185, before the periodic frame and with batched accepts: a 60 s finale at scale 0.04 on 8 cores, which overstates the brokers' fixed costs.

| Gateways | Share | Brokers | Share |
| --- | --- | --- | --- |
| Sends to viewers; 18 points are the viewer's kernel on loopback | 33% | Raft and its sockets | 19% |
| Public-key cryptography of joins | 15% | Scheduler and its monitor thread | 20% |
| The rest of a handshake and login, with accept | 15% | Log and feed | 14% |
| Polling, reads, closes and message logic | 18% | Applying | 13% |
| Links to brokers | 7% | Verifying, signing and encoding | 11% |
| Scheduler, collector and the rest | 12% | Tracker | 9% |
| | | Links to gateways | 7% |
| | | The rest | 7% |

Counting sends, public-key cryptography, half of the reads, and the ledger's and the tracker's own work, the floor is about half of that build, or roughly 3 cores per million viewers.
That is an estimate from the shares. The measured gains that were left are the handshake of `experiments/directhandshake` (about 4% of the total, from its earlier figure), batched accepts (3%),
one link for each host (3%), one phase (2%) and the monitor thread (1.5%). Together they would give a ratio near 0.6.

## What went wrong

- Three rules assumed that a nearly full process means a nearly full host: an alert, the refusal of logins at 98%, and the eviction of silent viewers. They now use the host's sum.
- Each process keeps the heap of its fullest time, so filling them in turn raised the gateways' memory from 2,193 to 2,273 MiB. They now run with `GOGC=60`.
- Batched accepts were expected to cost 7 ms, from a calculation in which a round trip of 40 ms ends just before the next window. With the time of the batch itself, it ends just after.
  The median first commitment on a busy 8-core host was 205 ms with them; that host had no run without them.
- Go 1.27 has the same X25519 and ML-KEM algorithms, by its source. `curve25519-voi` verifies a login in 43 µs against 87, but has had no release since 2023. Deterministic ECDSA saves
  11 µs of a join's 1,000. None is used.
