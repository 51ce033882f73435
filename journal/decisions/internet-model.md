# A packet-level model of the Internet for `sim`

## Problem

The manual gave 54 to 94% as the peer share. Ten real browsers behind NAT, with loss and automatic quality, got 3%. `sim` could not show that: it set `FixedRate`,
gave everyone one rendition and a 50 Mbit/s downlink without a queue, had no loss, and let pairs fail independently. Every later change of the rate controller, the
buffer or the matching needs a simulator that fails where browsers fail. The peer is that of 0.5.0 throughout this entry.

"The lab" below is Chromium with hls.js, each browser in a network namespace behind an nftables NAT, with a user-space forwarder that adds delay, jitter, loss and a
drop-tail queue of 50 ms to each access link. Its CDN is a Node.js server on Linux with BBR. All runs were on 8 virtual AMD EPYC cores of a busy host.

## Options

| Option | Result |
| --- | --- |
| A rate cap for each pair by the Mathis formula, on real sockets | An earlier prototype gave 33% without the controller. A cap has no retransmission, so it cannot give the delay that makes the controller cut |
| Simulated queues in front of real sockets | Not built. A queue that pairs share needs both ends in one process. With six pairs each, 2,000 viewers need 24,000 descriptors, and the hard limit was 20,000. They also cost 10 cores with pieces of 100 ms, and the controller's pieces are 8 ms |
| **Every packet and acknowledgement as an event, with the bytes in memory** | Chosen. 2,000 viewers cost 4.5 cores, of which SHA-256 takes 1.3 and the simulation 0.8. Gateways keep their real TLS connections, and workloads without a network keep their sockets |

Package `packet` has no clock, so its tests are exact. Package `internet` runs it in real time behind `peer.Transport`.

## One connection

The sender has the defaults of dcSCTP's `dcsctp_options.h`: a first window of 10 packets, a least one of 4, bursts of 4, acknowledgements delayed by up to 200 ms, and a
timeout of at least 400 ms. Nothing was fitted. These are saturated data channels without chunkpay, in Mbit/s, with the loss on a 50 Mbit/s uplink:

| Round trip, loss | Lab, 20 s each | Model, 200 s |
| --- | --- | --- |
| 20 ms, none | 45.6 | 46.3 |
| 20, 40, 80 and 150 ms, 0.1% | 17.5 and 18.5; 9.0 and 11.7; 0.3, 4.6 and 6.1; 1.9 and 2.4 | 18.6; 9.1; 4.6; 2.4 |
| 20, 40, 80 and 150 ms, 0.5% | 8.7; 3.8; 1.8; 1.0 | 8.1; 4.1; 2.0; 1.1 |
| 40 ms, 1% | 2.8 | 3.0 |
| 80 ms, 0.1%, four connections | 17.7 and 17.9 | 18.8 |
| 80 and 150 ms, none; 80 ms, 0.03% | 0.25 and 0.28; 0.40; 0.3 and 1.9 | Not reproduced |

The last row is a stall of Chromium's that was not investigated. It occurs where slow start overflows a long path's queue before a random loss ends it. The paced peer
got 11.7 Mbit/s at 80 ms without loss. **A controller that lets the window limit its rate could meet that stall, and the model would not show it.**

## What was wrong on the way

The peer share of the ten viewers moved between 4 and 46% with details that looked minor. The lab has 3 to 7%, and 77% for a milder audience that was added as a second point.

| Version | Ten viewers | Milder audience | What it taught |
| --- | --- | --- | --- |
| The CDN keeps the queue full, as a loss-based sender does | 4% (one swarm) | 40% (one swarm) | It matched the target figure, and was wrong by 37 points on the second |
| The CDN's queue is a sawtooth with the lab's median. Acknowledged bytes count while the window is not full, as in dcSCTP. Two segments at lower renditions in place of four | 20 and 24% | 77% | The controller undoes a cut when the delay falls at once, which a sawtooth does |
| The queue grows within each response, as measured without jitter | 41% | | |
| The same, with a set-up that takes 2.3 s longer, as in the lab | 46% | 77% | Wrong guess: the page's slower start is not the cause |
| The second version, with the page's rule that a distant segment waits while peers deliver | 29% against 24 | 77% | Worth 5 points at most. It is a policy in TypeScript, so the driver does not copy it |
| **The queue grows faster with jitter, and a message waits 1 ms for its reader** | **6.5 and 5.5%** | **77.0%** | Kept |

Each later figure is the mean of six swarms. The last step came from UDP probes beside a download of one segment every 4 s. Jitter makes BBR overestimate the rate:

| Downlink, one-way delay, jitter | Median queue in the lab | Model |
| --- | --- | --- |
| 12, 25 and 100 Mbit/s, 9 ms, none | 26, 17 and 10 ms; 39, 27 and 20 in another run | 25, 17 and 11 ms |
| 50 and 100 Mbit/s, 8 and 10 ms, 2 ms | 24 and 16 ms | 22 and 15 ms |
| 8, 50 and 30 Mbit/s; 15, 12 and 25 ms; 10, 10 and 15 ms | 47, 39 and 33 ms | 49, 34 and 45 ms |

So the origin's constants are fitted to these probes, and the reader's delay to the controller's samples on an idle path. None was fitted to a peer share, but the search for
the missing effect ended when the share matched. `internet.json` has no jitter, which is kinder to the controller than real links are.

## Acceptance

| Case | Lab | `sim` |
| --- | --- | --- |
| `ten-browsers.json`: peer share | 3.0, 7.0 and 30.3%; 4.2% in a run of 80 s | 6.5 and 5.5% (six swarms each); 3.8, 4.9 and 32.0% (one each) |
| Its time under 6 s of buffer; its offers that connected | 28, 25 and 20%; 75 to 80% | 27 and 25%; 78 and 76% |
| The same with a fixed rate of 80% of the uplink: share; low buffer | 62.8%; 26% | 69.2%; 13% |
| The milder audience: share; low buffer | 77.1 and 76.9%; 11 and 9% | 77.0%; 9% |
| A downlink of 12 Mbit/s, for a stream of 5 | 0.3 and 0.4 Mbit/s from the peer | 0.4 |
| Two such downloaders at a fixed rate; one with 50 Mbit/s | The whole stream | The whole stream |
| A downlink of 25 Mbit/s | 1.1 to 1.3 Mbit/s in three runs, the whole stream in one | 89% of the stream |
| One pair at 0.1% loss and 20, 40, 80 and 150 ms, in Mbit/s | 14.4 and 16.1; 7.4; 0.7, 1.1 and 1.2; 0.6 and 1.0 | 6.8; 2.8; 1.3; 0.8 |
| One pair at 40 ms and 0.5% | 1.3 and 2.0 | 1.3 |

The lab's 30.3% was measured while other programs shared its cores, which may have raised the controller's estimate of noise. In it, the first viewer escaped from the collapse.
The milder audience has delays of 4 to 18 ms, jitter of 1 to 5 ms, loss of up to 0.1%, one symmetric NAT, and two downlinks of 8 Mbit/s among eight of 50 or 100.

The model is too kind at 25 Mbit/s, and too hard on short lossy paths. In the lab's pairs, the player buffered 60 s and not 30, and the page's timers were 2 to 10 ms late,
which the controller takes for noise and so cuts less. A failed attempt held the lab's peers for their own timeout of 10 s, and an IPv4-only viewer needed 1.5 to 2.9 s to connect.
The model has 5 s and about 0.5 s, so it understates what matching by reachability gains.

## The baseline of 0.5.0

These are `sim WORKLOAD --scale 0.001 --seed N`. The runs of 360 s have a copy of the file with that `duration_s`. The first 360 s of the long run gave 19.4%.

| Workload, seed, length | Offload | Peer share | Low buffer | Connected | Same ISP | Waste | Lag p95, worst minute | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `internet.json`, 1, 900 s | 18.8% | 22.6% | 30.8% | 82.9% | 20.7% | 2.8% | 7.2 ms | 4.5 |
| `internet.json`, 2, 360 s | 18.1% | 22.6% | 29.4% | 79.2% | 17.0% | 2.9% | 1.1 ms | 4.2 |
| `internet-hard.json`, 2, 360 s | 4.5% | 11.0% | 21.8% | 58.4% | 17.5% | 3.4% | 1.6 ms | 3.8 |
| `internet-hard.json`, 3, 360 s | 7.0% | 13.1% | 25.1% | 61.5% | 18.0% | 3.5% | 2.5 ms | 4.0 |

The first run had one goroutine for the network, and shared its cores in its third minute, which is just above the limit on the lag. Its other minutes had at most 4.1 ms.
Four more runs were discarded, because a test suite saturated their cores. The offload is below the peer share by the seeded bytes and by the buffers that seeks and exits discard.

A workload without a network is unchanged: `thin-upload.json --scale 0.0001 --unreachable-pairs 0.2 --connect-delay 700ms` gave an offload of 50.0% with 0.5.0 and 50.1% now.
The manual's former figures were for ideal links, with the same flags at scale 0.001 and commit 380a922:

| Workload | Peer share | Offload | Steady frames per viewer-second |
| --- | --- | --- | --- |
| `finale.json` | 93.8% | 93.3% | 0.0455 |
| `realistic.json`, cut to 540 s | 56.5% | 54.4% | 0.0484 |
| `thin-upload.json` | 48.0% | 47.6% | |
| `cheaters.json` | 89.9% | 87.6% | |

On `internet.json`, viewers send 0.068 steady frames a second.

## Timing

The controller takes a late message for a queue. While a test suite saturated the cores, the peer share on `internet-hard.json` fell from 12% to 1%, and was at 9% four minutes later.
So the report has the lag between a message's simulated arrival and its read, and warns if its 95th percentile exceeds 7 ms in any minute, which is half of the controller's threshold.

One goroutine simulated all flows at first. It was busy for 80% of the time at an offload of 19%, at about 0.5 µs for each event in place of the benchmark's 0.06, since hashing
evicts its state from the cache. There is now one for each 500 viewers, and they share only the links. With idle cores, the lag was then 1.1 ms.
The cost at an offload of 45% is not measured, since no peer reaches it yet.

## `estimate`

The flow model now has a swarm for each title and rendition, draws `sim`'s profiles for reachability, limits a pair by the Mathis formula and a viewer to 8 uploaders, and counts the discarded buffers.

| An uploader's capacity | `internet.json` | `internet-hard.json` |
| --- | --- | --- |
| 30% of its uplink, and 30% of each pair's rate | 13% | 13% |
| 80% of its uplink, and in all at most 30% of one pair's rate | 3.6% | −0.6% |
| **80% of its uplink, and in all at most one pair's rate** | **15.6%** | **7.7%** |
| `sim` | 18.8 and 18.1% | 4.5 and 7.0% |

The rule was chosen with these two results in view, so their agreement is no independent check. It describes the one shared rate of 0.5.0, and must go when each pair has its own.

## For later changes

- A second `Offer` between two hosts is a second connection with its own window on the same queues.
- `internet.Host.Profile` has the NAT kind and the address family, for a transport that reports them. A viewer's source address names its ISP and region.
- All hosts have one clock, so a test of one-way delays must add an offset itself.
- The unreliable channel came with [the new controller](uplink-delay.md), and [a later entry](lossy-paths.md#chromiums-stall) explains the stall.
