# The gateway's wake-ups and cache misses

## Problem

After the work in [gateway-io.md](gateway-io.md), gateways took about 9.5 cores per million viewers, against a goal of 6 for
the whole service. A gateway with 14,000 viewers slept 400 times a second for 40 ticks. In the profile, nearly every function that
first touched a viewer's memory had about 1%, or half a microsecond: a cache miss and a TLB miss, through two levels of page tables.

## Method

`chunkpay bench` at `--scale 0.007 --gateways 1`, on the 45 s finale of gateway-io.md. The host's speed drifted by up to 30%
within minutes, so **both versions ran at the same time**, each with its own cluster on 4 cores, and swapped cores for a second
pair. Two copies of one version differed by 2.5%. Figures are the gateway's CPU seconds; compare only within a pair.

## What each change gained

| Change | Without → with | Gain | Kept |
| --- | --- | --- | --- |
| [Our own TLS record layer](gateway-record-layer.md) | 8.19 → 7.64, 9.77 → 9.02 | 7% | yes |
| Broker replies read on the tick, with 2 ms of timer slack (410 sleeps a second → 270) | 7.49 → 7.32 | 2% | |
| The same with 50 ms of slack | 6.64 → 6.30, 6.42 → 6.10 | 5% | yes |
| Timer slack of 50 ms and an exact tick (330 sleeps a second → 133) | 9.09 → 8.42, 8.80 → 8.22 | 7% | yes |
| Huge pages for the heap | 6.93 → 6.46, 8.42 → 7.61 | 8% | yes |
| One allocation for a connection, and prefetching, in the tracker too | 7.22 → 6.80, 7.58 → 7.19 | 5% | yes |
| Huge pages for the program's code; the first two pairs are under `perf` | 8.50 → 8.16, 7.78 → 7.59, 7.08 → 6.90, 6.93 → 6.72, 7.61 → 7.49 | 3% | yes |
| Edge-triggered epoll; polling fell from 4.8% of a profile to 2.9% | 6.53 → 6.49, 6.45 → 6.35 | 1% | yes |
| One system call for a window's requests to a broker | not measured | | yes |
| Growing a handshake's stack in one step, built together with the newest-first order | 7.02 → 7.14, 7.00 → 7.06 | none | no |
| Starting handshakes once per batch window | 6.56 → 6.41, 6.66 → 6.49 | 2% | no |
| Tick of 50 ms, with broker replies read at once, against 25 ms with replies on the tick | 5.98 → 6.02 | none | no |
| Profile-guided optimization | 6.45 → 6.41, 6.69 → 6.64 | under 1% | no |
| Pinning the gateway to a core of its own | 7.47 → 7.34 | within the noise | no |

At scale 0.1 on a 32-core host, on the finale at half its length, in alternating runs, and before the code had huge pages:

| | Gateway cores per million viewers | Key number | p99 of first commitment | p99 of open | Gateway memory a viewer |
| --- | --- | --- | --- | --- | --- |
| Before | 10.4, 9.1, 8.5 | 12.9, 10.9, 10.3 | 186, 131, 130 ms | 104, 75, 74 ms | 9.9 KB |
| After | 7.5, 6.3, 6.6 | 9.5, 7.9, 8.3 | 160, 139, 137 ms | 89, 86, 86 ms | 8.1 KB |

**Timer slack.** A slack of 8 ms had been rejected because it delayed the tick. The kernel applies none to a timerfd, so the tick
now has one, and the slack can be long enough for the runtime's monitor to sleep through ticks: it fell from 4.6% of the profile
to 1.1%. That monitor is also what rescues other goroutines from a blocking system call, so an idle loop now waits in the runtime's
poller and not in `epoll_wait`. With several threads the slack stays at 2 ms, because work stealing sleeps for microseconds.

**Broker replies on the tick** first raised the p99 of a first commitment from 139 to 180 ms. A reply that missed the tick in the
middle of the window waited 25 ms, and the joiner's next request then missed a window. The loop now polls every 5 ms while a
reply is overdue, and lets the router write before it sends to viewers. Side by side with the old gateway, that gave 164 against 166 ms.
The median is still 10 ms higher.

**Rejected.** Batched handshakes share warm caches, but cost 17 ms at the p99 of a first commitment, which has no slack on real
networks. The 50 ms tick raised that p99 from 180 to 236 ms. Profile-guided optimization cannot help code that waits for memory,
and a clean build took 3.6 CPU minutes with it.

**A wrong turn.** An allocation profile blamed 80% of all garbage on output buffers. The profile had included the benchmark's
set-up, in which every viewer pairs six times at once. In the run itself they are a fifth, and handshakes most of the rest.

## Frames

Fewer frames would save on everything, so we counted them by content. Over 30 s of the finale, 91% of the received frames were an offer
with its open, or an answer; the gateway sends one frame for each. Lone redemptions were 2.5% and lone opens 1.5%. Lone opens had been 6 to 9%
until clients retried refused chains together. No policy of holding can remove an offer or an answer.

The gateway's kernel also sends 0.9 bare acknowledgements for each received frame. Its reply comes 25 to 100 ms later, or not at all,
and no socket option lengthens the delayed-ACK timer.

## io_uring

`experiments/socketfloor` moves the same frames over 14,000 sockets with no TLS and no logic. Four side-by-side pairs, in µs:

| | Receive | Send | Exchange, with the wake-up |
| --- | --- | --- | --- |
| epoll, and a system call for each frame | 6.4 to 7.2 | 23.0 to 25.1 | 31.3 to 34.3 |
| io_uring: registered files, multishot receive, one call for all sends | 8.4 to 8.9 | 21.1 to 23.7 | 31.3 to 34.6 |

These ran on a busy host, against a client that sleeps between frames and must be woken for each, and are twice the
roofline's figures below. Entering the kernel is about 1% of a gateway's time. The cost is TCP itself and, on loopback, the receiver's side of it and waking
the receiver, none of which a ring removes. Many container runtimes also forbid io_uring, so epoll would have had to stay.

## Handshake storms

At full size, a first-in, first-out queue stayed near its limit of 6 s, so each handshake finished just after its client had given up.
Pending handshakes now start newest first.

On real machines with slow clients, a storm then raised memory to 18 KB a viewer. The permit limits the handshakes that compute,
but not those that wait for their client, each with a 32 KB stack. A plain limit on those would let a few stalled clients block all
others, and evicting the oldest would waste finished key exchanges on a lossy path. So a handshake takes one of 768 leases, which
ends after a second at the latest, and a new goroutine takes over once TLS is established. The two were not measured apart.

With 7,000 of 14,000 viewers returning at once, side by side:

| | Peak RSS | Reconnect p99 | Redemption p99 |
| --- | --- | --- | --- |
| Without | 265, 281, 261 MiB | 10.9, 11.0, 10.7 s | 102, 393, 118 ms |
| With leases | 145, 151, 152 MiB | 10.5, 12.2, 10.6 s | 96, 1,049, 97 ms |

A compiler shared the cores during the second pair, whose generator with leases lagged by 3.2 s. In the other pairs the generators
lagged by about 0.5 s, and the p99 of opens, which includes those of returning viewers, was 0.8 to 1.0 s with leases and 1.0 to 1.5 s without.
With the client's earlier, shorter back-off, reconnect p99 was 7.1 s before all the changes of this page, and 6.6 s with all but the leases
and the code's huge pages.

## Roofline

The profile with 14,000 viewers, scaled to the median of 6.6 cores per million above. A million viewers cause about 170,000 exchanges and
1,600 joins a second.

| Part | Share | Per event | Cores per million |
| --- | --- | --- | --- |
| `sendto` to viewers, with loopback delivery and waking the receiver | 27% | 10 µs a frame | 1.8 |
| `epoll_pwait`, `recvfrom` and `close` | 11% | 4 µs a frame | 0.7 |
| Joins: key exchange, signature and the login token's signature | 8% | 0.3 ms | 0.5 |
| Joins: accept, the rest of crypto/tls, upgrade and token parsing | 19% | 0.8 ms | 1.3 |
| Message logic, tracker and prefetching | 11% | 4 µs an exchange | 0.7 |
| TLS records | 3% | 1 µs an exchange | 0.2 |
| Broker connections | 6% | | 0.4 |
| Wake-ups, scheduler, collector and the rest | 15% | | 1.0 |

Sockets, cryptography and broker connections, 3.6 cores, are the floor of this protocol on this host. With the brokers' 1.7, a
total of 6 would leave 0.7 for what now takes 3. The largest part of that is the join, which is spread over hundreds of cold
functions of crypto/tls, encoding/json and the kernel, few of them above 1%.
