# Scheduling chunks and choosing uploaders

Its urgent window and read-ahead are replaced by [A buffer floor and a longer read-ahead](buffer-floor.md).

**Problem.** Serve 90% of `finale.json` from peers, where upload capacity is 1.37 times demand, and use 90% of all capacity on
`thin-upload.json`, where it is half of demand.

**Design.** The downloader pulls, and each request carries a deadline. The uploader sends one chunk at a time, earliest deadline first, and
refuses what it cannot meet. A started transfer is therefore almost never late, which keeps duplicates near zero, and a needy downloader
displaces one that has alternatives. The first version reached 96% on a dense swarm of 400 and 97.6% of the bound on a thin one.

**Where the rest goes.** Per-viewer counters on four small titles attributed the origin's bytes: viewers out of funds 2.1% of all bytes,
starts 0.7%, seeks 0.4%, nonpayers 0.2%, and everything else 0.5%, mostly at the end of a title, where nobody is ahead. About 2% more is
replay of an initial viewer's cache after a backward seek, which the report does not count as coming from peers. So scheduling has about
half a point left to gain.

## Each policy by itself

One run each, on a loaded host, with the named flag of `chunkpay sim`. Two runs of the default differed by 0.1 points. The first
column was measured before the change described in the next section.

| Variant | `sparse-finale.json`: share, waste | `sparse-thin.json`: share (bound 48.9%), pairs per viewer and lifetime |
| --- | --- | --- |
| default | 93.1%, 1.6% and 93.2%, 1.8% | 47.7%, 2.8 for 62 s |
| `--urgent-window 6s` | 91.7%, 1.7% | not run |
| `--read-ahead 6s` | 93.1%, 0.9% | 47.8%, 3.1 for 95 s |
| `--pipeline-depth 1` | 93.5%, 1.5% | 47.6%, 2.8 for 62 s |
| `--max-sources 3` | 92.8%, 1.5% | 47.8%, 2.4 for 55 s |
| `--min-sources 2` | 93.0%, 1.5% | not run |
| `--idle-timeout 1h` (drop nobody) | 92.9%, 1.6% | 47.7%, 3.1 for 99 s |
| `--max-queue-delay 1h` (busy only for a missed deadline) | 93.0%, 1.5% | 48.1%, 3.0 for 76 s |

I expected pipelining, the short queue and dropping idle pairs to be worth points each. At a 40 ms round trip and in runs of a minute,
none is distinguishable from noise: three uploaders already form a pipeline, and deadlines already bound the queue. Only the urgent window
matters, since every start and seek takes it from the origin. I kept the others for cases that these runs lack (long round trips, a single
uploader, sessions long enough for pairs to go stale), and that is a judgement, not a measurement. The same goes for 13 s of read-ahead:
6 s wastes less here, and I did not run it at full size. The two policies that gain 27 points together are in
[swarm-flash-crowd.md](swarm-flash-crowd.md).

Other policies have no switch, so I removed each in a temporary build. One run each, on four reserved cores:

| Removed | `sparse-finale.json`: share, pair lifetime | `sparse-thin.json`: share, pair lifetime |
| --- | --- | --- |
| nothing | 93.0%, 106 s | 47.7%, 59 s |
| matching by position: the tracker takes every uploader for a holder | 86.1%, 14 s | 45.8%, 8 s |
| ranking by spare upload: every holder scores the same | 92.8%, 95 s | 48.1%, 55 s |
| deadline order: the link serves requests as they arrived | 92.5%, 111 s | 47.6%, 63 s |
| `Busy`: every request waits, even past its deadline | 90.4%, 67 s | not run |
| refetching a late chunk from the origin | 92.8%, 103 s | not run |

`Busy` is worth 2.6 points, and halves the waste (1.5% against 3.1%). With it almost no chunk is late, so refetching shows no gain among
honest uploaders. Matching by position is worth 7 points. I expected a collapse without it. Instead, peers
find holders by trial, dropping each useless uploader after 4 s, so the larger cost falls on the service: 7 times as many pairs and chains.

## Adding uploaders too eagerly

The first rule added an uploader whenever the buffer was low. But every start has a low buffer, and so do all initial viewers at second 0,
so each added pairs that it dropped 20 s later. At scale 0.001 on an idle host, `finale.json` missed the rebuffering limit on two seeds of
three. The runs with the worst share in their first seconds were the worst, and a per-second trace of a smaller run showed about one offer
per viewer per second, with the generator out of CPU. Now an uploader is added only if the buffer has not grown for 4 s.

| `finale.json`, seeds 1, 2, 3 | before | after |
| --- | --- | --- |
| peer share | 94.5%, 94.9%, 94.2% | 94.3%, 94.7%, 94.0% |
| rebuffering | 0.44%, 0.05%, 0.12% | 0.00%, 0.00%, 0.00% |
| uploaders, pair lifetime | 3.7 to 3.9 for 87 to 90 s | 3.0 for 106 to 109 s |
| chains opened | 20,900 to 21,800 | 14,600 to 14,900 |

The rule costs 0.2 points and saves the service a third of its chains. The fall in rebuffering is not its gain alone: the simulator also
stopped hashing the caches that viewers start with, the generator and the services got cheaper, and the second host was quieter.

I considered growing the read-ahead gradually after a start instead. Upload capacity already limits the fill to 1.37 times the play rate, so
it would not have lowered the peak, and I did not build it.

## The tracker's view

Announcements ride on other frames to save the gateway work, but an idle uploader sends none, so capacity that has become free would stay
unknown for up to a minute. That one change forces a frame. The tracker also slides a viewer's held range along with its position, which
would hide the title's first chunks from joiners while a cache is still filling; such a viewer announces its unfilled cache as held before
chunk 0.

## Runs of commit c3204ff

`chunkpay sim` runs one peer per viewer, with real sockets and hashing, a 50 Mbit/s downlink and a 40 ms round trip. It needs about one
core for every 150 viewers; a shortage of CPU shows as rebuffering. [Benchmarks](../../docs/benchmarks.md) defines the figures.

On an otherwise idle 32-core AMD EPYC virtual machine, with `chunkpay sim WORKLOAD --scale 0.001 --seed N` for seeds 1, 2 and 3
(about 2,000 viewers). No run had a violation.

| | `finale.json` | `thin-upload.json` |
| --- | --- | --- |
| Peer share | 94.3%, 94.7%, 94.0% | 49.2%, 48.9%, 49.1% |
| Share of the upload bound | the same | 97.8%, 97.7%, 97.6% |
| Start-up p95 | 0.29 s | 0.29 to 0.30 s |
| Rebuffering | 0.00% | 0.00% |
| Waste | 4.7% | 0.7 to 0.8% |
| Uploads paid for | 99.94 to 99.95% | 99.97 to 99.99% |
| Uploaders per viewer | 3.0 | 3.3 |
| Mean pair lifetime | 106 to 109 s | 58 to 63 s |

The `thin-upload.json` runs predate the rule that adds an uploader only when the buffer has stopped growing; on a smaller thin swarm that
rule changed the share by 0.3 points. Both columns predate the 2.5 s limit for asking an uploader, which moved smaller swarms by 0.2 points.
With it, `finale.json --seed 4` gave a peer share of 94.0%, start-up p95 of 0.30 s, 0.01% rebuffering and 4.5% waste. On 24 cores of
the same machine, beside another benchmark, rebuffering was 0.27%.
On `finale.json`, a viewer that plays and on average uploads about the stream's rate costs 0.46% of
a core, the simulated origin and player included.

**Outages.** On 4 cores of a shared machine of the same type, which carry about 500 viewers. Each run has a control with the same
seed and no events, in brackets. The lowest share is that of any second from the first event on, until 15 s after the reconnect or to the end
of `faults.json`. No run had a violation.

| Arguments of `chunkpay sim` | Lowest peer share | Rebuffering | Generator lag p99 |
| --- | --- | --- | --- |
| `reconnect.json --scale 0.0002` | 90% (89%) | 0.000% (0.008%) | 12 ms (34 ms) |
| `reconnect.json --scale 0.00025 --seed 1` | 88% (88%) | 0.037% (0.004%) | 33 ms (18 ms) |
| `faults.json --scale 0.0002` | 88% (89%) | 0.000% (0.000%) | 5 ms (24 ms) |
| `faults.json --scale 0.00025 --seed 1` | 80% (67%) | 0.002% (0.071%) | 19 ms (51 ms) |

In the second row, 93% of the stall time precedes the outage, while the initial viewers fill their buffers and the generator is short of CPU.

**Other workloads.** Single runs of about 400 viewers on that shared machine, also without violations:

| Arguments of `chunkpay sim` | Result |
| --- | --- |
| `flash-failover.json --scale 0.0002` | peer share 96.1% and no rebuffering, with a broker and a gateway killed |
| `cheaters.json --scale 0.0002` | peer share 92.6%; 99.44% of honest uploads paid for; no unearned credit, ring gain or honest ban |
| `experiments/swarm/sparse-finale.json --unreachable-pairs 0.2 --connect-delay 700ms` | 92.6%, against 92.8% when every pair connects |
| `experiments/swarm/sparse-thin.json` with the same flags | 47.8%, against 47.7%; the bound is 48.9% |
| `experiments/swarm/premiere.json` (105 viewers) | 95.9% when 100 viewers start a new title within 2 s |

One run of `finale.json --scale 0.005` on 208 virtual machines of 2 or 4 cores, with 10,400 viewers who exchange chunks between hosts, gave
a peer share of 94.0%, start-up p95 of 0.30 s, no rebuffering, 4.7% waste, 99.94% of uploads paid for, and no violation.

Without matching by position, the share on `sparse-finale.json` falls from 93% to 86%, and viewers form 7 times as many pairs.
[The journal](swarm-scheduling.md) has the effect of each other policy.

With several workers, `--peer-ip` makes swarms span hosts. Each worker then sees one end of most chains, so its bounds on each account's
earnings and spending are wider, and bans of honest peers are not measured.
