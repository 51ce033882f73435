# The gateway's I/O layer

Later work, and the current roofline, are in [gateway-cache-misses.md](gateway-cache-misses.md).

## Problem

The first gateway had a goroutine per connection, on net/http. With 16,000 viewers it used 0.58 cores, or 36 per
million, and slept 9,500 times a second for 2,800 received frames. The roofline had assumed 23 to 62 µs per exchange;
this was 200 µs.

## Method

`chunkpay bench` at `--scale 0.008 --gateways 1`, on `finale.json` shortened to 45 s (75,000 joiners over 15 s, 250,000
leavers over 8 s). Brokers, gateway and generators shared one otherwise idle 8-core virtual AMD EPYC, over loopback. There
were two such machines, A and B. The figure is the gateway's CPU seconds in 40 s, in which it received about 112,000 frames
and completed 1,200 full handshakes. **Each figure is one run.** Repeats on one machine differed by 2 to 6%, and B was
up to 27% slower than A, so compare only within a row. Gains under 6% are supported by profile shares, not by totals.

## What each change gained

| Change | Machine | Without | With | Kept |
| --- | --- | --- | --- | --- |
| Event loop with a 25 ms tick and held replies, against goroutines; both on one thread | B | 19.2 | 8.9 | yes |
| Holding replies for up to 100 ms (165,000 frames sent without, 115,000 with) | A | 9.6 | 7.0 | yes |
| Tick of 25 ms against 5 ms | A | 11.1 | 7.0 | yes |
| Tick of 40 ms against 25 ms; p99 of an open rose from 81 to 114 ms | B | 7.1 | 6.7 | no |
| `GOMAXPROCS` 1 against 8 | B | 10.3 | 8.9 | yes |
| Timer slack of 2 ms (64,000 sleeps without, 23,000 with) | B | 8.4 | 7.1 | yes |
| Timer slack of 8 ms against 2 ms, under `perf`; p99 of a first commitment rose from 137 to 203 ms | A | 7.9 | 7.3 | no |
| Upgrade without net/http | B | 9.1 | 8.9 | yes |
| [Packed ranges in the tracker](tracker-index.md), as a share of the profile | A | 9.4% | 3.6% | yes |
| Touching each connection's TLS state before the reads, to overlap cache misses; read path as a share | A | 23.9% | 22.8% | no |
| Transparent huge pages for the heap | A, B | 6.8, 7.2 | 6.2, 7.0 | no |
| All that was kept, against the first version | A | 23.3 | 6.4 | |

The 7.0 of machine A was a fast run: the same build needed 10.0 under `perf`, which otherwise added a quarter. The
gains of holding and of the tick are therefore upper bounds.

**The loop.** Its epoll instance must be hidden from the Go runtime, or the runtime still wakes for every packet. So the
socket is duplicated after the handshake and the original closed. crypto/tls runs unchanged on top: it treats a temporary
error as "no input yet" and keeps its partial record. When a tick finds nothing, the loop blocks, so an idle gateway sleeps
and a lightly loaded one adds no delay. Ticks are aligned to end 5 ms before the brokers' batch window.

**Holding.** The plan was to hold `Opened` for the signalling answer. Either can come first, so the rule is symmetric:
output waits while the viewer has an unanswered ledger request, or offers of which none is answered. At first it waited
for every answer, so one silent uploader delayed a joiner by the whole hold. Broker replies also waited for the next tick,
which could cost the joiner's next request a batch window; the last one now leaves at once, since it has woken the process
anyway. With both changes, in two alternating pairs of runs (6,000 viewers, a loaded machine), the median first commitment
fell from 123 and 118 ms to 103 and 110 ms, and its p99 from 201 and 193 ms to 141 and 193 ms. The two were not measured apart.

**Timer slack.** After the loop, the largest single item was not our code: `runtime.sysmon`, 17%. Any ordinary system call
after an idle period makes it poll every 20 µs until the process is idle again. Raw system calls in the loop did not help
enough, because broker connections and handshakes still make ordinary ones. Timer slack stretches that sleep. The thread
exists before `main`, so the gateway sets the slack and executes itself again.

**Rejected.** The prefetch pass cost 1.8% to save 2.9%, and needed two more private fields of crypto/tls. Huge pages help
by 3 to 8%, but from inside the process that means parsing `/proc/self/maps` periodically; the host setting
`transparent_hugepage=always` should do the same and was not measured. Classical X25519 instead of the hybrid key exchange
would save about 2%, and was not tried because it weakens TLS.

## Handshake storms

`reconnect.json`, shortened likewise: 8,000 of the 16,000 viewers return at once to a gateway with one thread, on
machine B unless stated.

| | Open p99 | Redeem p99 | Reconnect p99 | Peak RSS |
| --- | --- | --- | --- | --- |
| A goroutine per handshake | 6,488 ms | 5,374 ms | 8.0 s | 412 MiB |
| With the semaphore | 231 ms | 94 ms | 5.9 s | 335 MiB |
| With the semaphore and two threads; the generator lagged by 1.6 s | 1,024 ms | 1,376 ms | 4.7 s | 371 MiB |
| Semaphore, and a queue of accepted sockets in front of it; machine A, under `perf` | 254 ms | 95 ms | 5.2 s | 165 MiB |
| The same on machine B | 246 ms | 98 ms | 7.5 s | 218 MiB |

Handshakes were off the loop from the start, and that was not enough. Thousands of runnable goroutines sat in the scheduler's
queue ahead of those that read broker replies. A semaphore alone does nothing on one thread, since its holder never blocks;
the holder has to yield once, so that the others reach the semaphore and leave the queue.

Goroutines waiting at the semaphore then held most of the memory, so a connection now gets its goroutine only when its turn is
near. Alternated with the semaphore alone, that lowered RSS from 323 to 165 MiB on A and from 295 to 218 MiB on B. Reconnect p99
fell from 7.2 to 5.2 s on A, but rose from 6.8 to 7.5 s on B, where about 760 connections reached the new limit of 6 s in the
queue and came back for a full handshake. The limit stays: clients give up after 8 s, so in a larger storm a gateway without
it would compute handshakes only for clients that have left. A resumed login costs about 0.5 ms, 40% of it the hybrid key exchange.

## Roofline

The design's floor of 23 µs per exchange came from a busy process with warm caches. Here each connection is touched every
few seconds, and all of its state, in the kernel too, is cold. The final profile, with 7 s standing for 11 cores per million
viewers:

| Part | Share | Per event | Cores per million |
| --- | --- | --- | --- |
| `sendto`, including loopback delivery and waking the receiver | 25% | 15 µs a frame | 2.7 |
| `epoll_pwait` and `recvfrom` | 8% | 5 µs a frame | 0.9 |
| Handshake, upgrade and login token | 20% | 1.1 ms a join | 2.2 |
| TLS records, WebSocket framing and message logic | 23% | 14 µs an exchange | 2.5 |
| Tracker | 4% | 6 µs a search | 0.4 |
| Broker connections | 5% | | 0.5 |
| Wake-ups, scheduler, collector and the rest | 15% | | 1.7 |

The first three rows, 5.8 cores per million, are system calls and cryptography that the protocol requires: two frames each
way per pair, and one handshake per join. On these machines they alone use up the target of 6 for the whole service. The
workload also has 175,000 frames a second per million viewers where the design counted 133,000, mainly because pairs also end
when either viewer leaves. What could still be removed is perhaps half of the other 5 cores: a record layer of our own with
one allocation per connection, and broker replies read on the tick.
