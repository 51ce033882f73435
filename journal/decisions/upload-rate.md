# An upload rate that follows the link

Replaced by [A rate controller that sees only its own uplink](uplink-delay.md).

## Problem

A page uploaded at a fixed 10 Mbit/s. In `realistic.json`, 30% of uploaders offer 25 or 50 Mbit/s and hold two thirds of the capacity, so
the cap wasted most of it. On a slower link the same cap filled the home's queue. A hidden tab reached a fifth of the cap, because each
piece waited for a timer that the browser runs once a second.

## What to measure

| Signal | Why not, or why |
| --- | --- |
| The arrival of a chunk's token | Needs no new message, but gives one sample for each 700 ms at 3 Mbit/s, and includes the downloader's hashing. Not built. |
| An acknowledgement of each piece | Waits behind the connection's own congestion window, which restarts after every idle period, and in the downloader's downlink queue. Both look like uplink delay. Not built. |
| **A probe to another, idle downloader** | Crosses only the shared queue. With one downloader it shares that connection, and the rate then follows that path. |

A probe is a `Have` with a request ID, so it needed one new message, `Echo`. The lowest of three samples counts.

## Controller

LEDBAT holds a standing queue at its target. Pairs last about 100 s, so each new pair would take that queue for its baseline, and the queue
would creep up. This controller instead cuts the rate at 15 ms and approaches the capacity again at 2.5% a second, which leaves the queue empty
most of the time. Growth only while the link is 60% busy keeps an unused rate from rising to a value at which one chunk is a burst.
Pieces shrank from 100 ms to 8 ms, since one piece is itself a burst.

In the fluid model of `peer/uplink_test.go` (1 to 100 Mbit/s, round trips of 5 to 150 ms, with and without a flow of 40%), it uses over 90% of
what is spare at 3 Mbit/s and above, at a p95 delay under 20 ms. The first version of that model delivered the other flow's bytes in lumps with each piece, and so held
a 1 Mbit/s link at the minimum rate; that was the model's fault.

## On a shaped link

`experiments/uplink/measure.py`: WebRTC through a token bucket with 2 s of queue and a 40 ms round trip, in network namespaces, beside 20 UDP
probes a second. One run each, of 60 s after 30 s of warm-up, on a shared 32-core machine with a load average of 19 to 29. The share counts
chunk bytes only; packet headers take about another 8%.

| Uploader | Link | Downloaders | Share of the link | Added delay p50 / p99 / max | Max while starting |
| --- | --- | --- | --- | --- | --- |
| native | 3 Mbit/s | 1 | 84% | 1 / 16 / 19 ms | 77 ms |
| native | 5 Mbit/s | 4 | 87% | 1 / 24 / 29 ms | 54 ms |
| native | 20 Mbit/s | 4 | 87% | 3 / 17 / 23 ms | 34 ms |
| Chromium | 6 Mbit/s | 1 | 87% | 1 / 14 / 17 ms | 64 ms |
| Chromium | 20 Mbit/s | 4 | 78% | 2 / 21 / 26 ms | 52 ms |
| Chromium, hidden | 5 Mbit/s | 4 | 85% | 1 / 17 / 43 ms | 68 ms |
| Chromium, hidden | 20 Mbit/s | 4 | 77% | 3 / 22 / 27 ms | 53 ms |

The first doubling overshoots once, to above 50 ms. A slower start would delay a 50 Mbit/s link by more than the present 5 s.

## Hidden tabs

Echoes wake the module, but not when nothing is in flight. The build therefore gives Go's runtime a `setTimeout` that also asks a worker,
whose timers are not throttled. That also keeps the peer's 250 ms tick. It starts only in a page that uploads.

## A fault that short pieces exposed

A test took "one piece" for "one chunk", and failed: a downloader that disconnected before the last piece was not counted as unpaid. That had
always been so below 21 Mbit/s. A chunk now counts from its first piece.

## Two faults that a loaded machine exposed

With three copies of `test/playback` on 6 cores under the race detector, 15 tests got no chunk within 60 s. The first guess was the new
pairing, but the pairs formed within 2 s. Scheduling delay looked like a queue, as a call on the same link would, and the rate fell from 2 to
about 1 Mbit/s within the first chunk. The downloader ended the pair 3 s after the request's deadline, with over 80% of the chunk received
and unpaid, and avoided its only uploader for 2 minutes. The 3 s after `Goodbye` could cut a chunk off in the same way. Both timeouts now count
from the last piece; `IdleTimeout` and 11.4 s bound a peer that trickles.

The second fault follows from the code, and was not the cause of those failures. Below about 500 kbit/s a chunk takes longer than the
timeouts that downloaders ask for, so every request is refused, no probe is sent, and the rate can never rise. An idle link now returns
to 1 Mbit/s, with a back-off, since each attempt adds delay to a link that is still full.

Ignoring delays on paths below 1 ms would have hidden both faults from the tests and fixed neither. It was not built.

## `FixedRate`

`sim` has no queue to measure: a class's rate is what its link has to spare. It sets `Uplink.FixedRate`, so its figures leave out the
controller's ramp and the part of a link that the table above shows unused.

## With the rule for stalled uploaders

The controller took scheduling delay for queueing. Once viewers dropped an uploader that stalls for 4 s, a busy machine made them drop honest ones too, and avoid them for minutes:
eight browser tests and two playback tests timed out in one run. In the browser test that was examined, the only uploader had served four chunks. A viewer now keeps its only uploader if that has served.
The liars' figures were measured before this change.

## Scheduling delay

A queue delays every probe and drains gradually, whereas scheduling delay falls at once. Four changes followed. Their separate gains were not measured.

- Echoes that arrive within 20 ms are one sample. One pause of the downloader used to fill the whole filter.
- The rate holds while the delay is within three times the largest recent drop or timer lateness, of which at most 40 ms count.
- A cut is undone if the delay falls faster than the cut could have drained a queue.
- The pacer makes up for late timers, up to 50 ms.

A downloader could report its own delay instead, but it can lie, and older ones report nothing. That was not built.

Mbit/s in the model of `peer/uplink_test.go`, on an idle 100 Mbit/s link with a cap of 10, before / after:

| Pauses | Uploader | Downloader | Both |
| --- | --- | --- | --- |
| 80 of every 100 ms | 0.08 / 1.43 | 0.26 / 1.47 | 0.08 / 1.43 |
| 400 ms after each second | 7.29 / 7.57 | 0.25 / 10.00 | 7.29 / 7.57 |
| Random, 40 ms after 10 ms | 0.14 / 7.85 | 0.25 / 9.29 | 0.15 / 7.80 |

In the two periodic rows, both ends pause together. Without pauses, usage is 89 to 96% of what is spare (91 to 96% before), at a p95 delay under 20 ms.
On a 3 Mbit/s link with pauses, usage is 41 to 93% (3 to 66% before), and the cost is a p95 delay of up to 86 ms when the uploader pauses (16 ms before).
The new tests' first limits were guesses that the controller missed: 50% usage, 250 ms, and 15 s to yield to a standing queue of 1 s, which the old controller
also missed. Their author changed them to 30%, 300 ms and 30 s. They are now 30%, 100 ms and 20 s, the last also for a standing queue of 200 ms.

A review by a model that had not written the change found why the delay was so high. Up to 250 ms of a pause counted, so the rate held up to 765 ms of delay,
on the assumption that a real queue keeps growing. A full buffer does not, and the only tested one had 1 s. Worst of the nine cases with pauses, on the tests' seed:

| Factor × limit | Idle link, Mbit/s | Usage of 3 Mbit/s | p95 delay | Cases that did not yield in 2 minutes to 100 / 200 / 300 ms |
| --- | --- | --- | --- | --- |
| 3 × 250 ms | 1.47 | 33% | 267 ms | 6 / 2 / 2 |
| 3 × 100 ms | 1.47 | 33% | 182 ms | 6 / 2 / 0 |
| 3 × 60 ms | 1.47 | 33% | 156 ms | 6 / 0 / 0 |
| **3 × 40 ms** | 1.43 | 41% | 86 ms | 0 / 0 / 0 |
| 2 × 40 ms | 1.43 | 40% | 55 ms | 0 / 0 / 0 |
| 3 × 30 ms | 0.69 | 25% | 58 ms | 0 / 0 / 0 |

On four more seeds, 2 × 40 ms once fell to 0.31 Mbit/s on the idle link. 3 × 40 ms kept 1.43, with usage down to 28%, delays up to 94 ms, and up to 61 s to yield to 100 ms.

The exception for a viewer's only uploader stays, because a real queue also reduces an honest uploader to a rate at which a chunk takes 8 s.
`TestOnlyUploaderKeepsItsPairThroughAStall` fails without it.

The first version counted the drain from the last of several cuts. It took a real drain for a pause, and had a p95 delay of 266 ms on an unpaused 1 Mbit/s link.

`TestPairs` with the default uplink, under the race detector beside 24 busy loops on 4 cores, failed 6 of 15 cases before and none with that first version or the final one (one run each).
The shaped link above was not measured again.
