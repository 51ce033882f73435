# Two lanes, and one acceptor for each host

## Problem

The kernel spread new connections over all processes of a host. So every process had joiners, and had to wake, search and write to every broker in each
50 ms window, although 98% of its requests could wait. Each process also made only about 20 handshakes a second, all with cold caches. At scale 0.1 with the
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
processes for 177,000 viewers. An empty one had a 3 MB heap and 54 MB resident, and used 0.24 CPU seconds in its first 77 s, with its start.
A benchmark's set-up is a burst, which spreads its viewers over more processes than an evening would.

The first rule for helpers doubled them while any acceptor was busy, and so always reached all processes. Their number now follows the host's pending logins.

## What went wrong

- Three rules assumed that a nearly full process means a nearly full host: an alert, the refusal of logins at 98%, and the eviction of silent viewers. They now use the host's sum.
- Each process keeps the heap of its fullest time, so filling them in turn raised the gateways' memory from 2,193 to 2,273 MiB. They now run with `GOGC=60`.
- Batched accepts were expected to cost 7 ms, from a calculation in which a round trip of 40 ms ends just before the next window. With the time of the batch itself, it ends just after.
  The median first commitment on a busy 8-core host was 205 ms with them.
- Go 1.27 has the same X25519 and ML-KEM algorithms, by its source. `curve25519-voi` verifies a login in 43 µs against 87, but has had no release since 2023. Deterministic ECDSA saves
  11 µs of a join's 1,000. None is used.
