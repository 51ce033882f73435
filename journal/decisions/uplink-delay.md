# A rate controller that sees only its own uplink

## Problem

Ten real browsers got 3% of their bytes from peers ([the model of the Internet](internet-model.md)). The controller of 0.5.0 took a downloader's queue and SCTP's recovery from loss for a queue on its uplink.
Each cut lowered the one rate of all pairs, which then grew by 2.5% a second. A downloader that loads a segment from the CDN every 4 s thus drove the rate to its minimum, and kept needing the CDN.

A prototype discarded the samples that a downloader marked as taken during its own CDN request. A downloader that always said so added 189 ms to the household's delay.

"The lab" is that of the earlier entry. "Virtual time" is `sim`'s driver and model under `testing/synctest`, with `test/fakeservice` in place of the cluster and without hashing. It was a throwaway, needed because the machine's load was 60 to 80.

## Which samples to believe

| Option | Result |
| --- | --- |
| A path that can be trusted: the gateway, the STUN server or the CDN | Not built. 25 probes a second are 500 times the gateways' frames, a page cannot send STUN, and the CDN charges for requests |
| Tolerate a queue of up to 60 ms, as a downloader's CDN request makes | Not built, which was lucky: the household's BBR upload keeps a queue of only 30 ms in the lab |
| Believe the one-way delay | A drifting timestamp hides any queue |
| Subtract the return delay as far as another account reports one too | An honest uploader with a backlog has a long return delay, and would confirm a liar's |
| **The lowest round trip of all paths, and the second lowest one-way delay of different accounts** | Chosen. Each path gives an upper bound, so one account's timestamps hide nothing. `TestTimestampsOfOneAccountHideNoQueue` checks that |

Three more ways to hide a queue remained, and none is a claim.

- **Withholding echoes.** 0.5.0 then kept its rate. The wait is now a sample after 280 ms.
- **Padding.** A viewer delays its echoes from the start, and less as the queue grows. An honest pair that begins behind the household's queue looks the same. No path without a trusted end can rule this out,
  so a baseline counts only up to 40 ms above the nearest path's, and up to 160 ms. The cost is that an uploader whose pairs are all further than 175 ms stays at its minimum rate.
- **Two accounts** can confirm each other, so timestamps subtract at most 60 ms.

These are the cases of `test/uplink`: an uplink of 10 Mbit/s with a queue of 300 ms, and downloaders that are told the true queue. Each range is of eight runs.

| Downloaders | Mbit/s on the idle uplink | Added delay p95 | Mbit/s beside the household's upload |
| --- | --- | --- | --- |
| One honest | 8.8 to 9.0 | 16 to 20 ms | at most 0.3 |
| Three honest | 8.7 to 9.0 | 29 to 56 ms | at most 0.3 |
| One with false timestamps | 8.8 to 9.0 | 15 to 20 ms | at most 0.3 |
| Two with false timestamps | 8.9 to 9.1 | 84 to 92 ms | at most 0.4 |
| One that withholds delayed echoes | 8.3 to 8.5 | 25 to 28 ms | at most 0.3 |
| One that pads to 400 ms | 0.1 to 0.3 | 3 ms | at most 0.3 |

## What to do after a queue

With one pair, the downloader's queue and the household's cannot be told apart, so the uploader must yield to both. What matters is that yielding leaves no lasting cut.
The figures are the Mbit/s of one, two and four downloaders with 12 Mbit/s, from second 30 to 70, for streams of 5.

| Version | Mbit/s | What was wrong |
| --- | --- | --- |
| 0.5.0's controller, which also undid a cut if the queue outlasted it | 0.3, 0.0, 0.2 | Each misjudged queue lowered the rate for good. At 150 ms it also undid its own overshoot, with a p95 of 150 ms |
| Slow growth only after two queues at one rate; undo after an abrupt end | 6.3, 2.7, 0.7 | The same ratchet, more slowly. With two liars, the restored rate ran away to five times the capacity |
| **Remember the highest throughput without a queue, and return to it** | 5.0, 3.0, 4.2 | A measured throughput cannot run away. But each gap in a long queue counted as a failed recovery |
| **And a gap below 280 ms does not end a queue** | 6.2, 12.1, 20.2 | Kept |

Three faults were elsewhere.

- The downloader dropped its uploader as stalled, or as silent, while its own CDN requests starved the pair. That time no longer counts, up to 8 s. With several CDN connections at once, 1 to 2% of such pairs in the model
  still deliver nothing for 11 s, and end. Asking no peer while the buffer is empty did not change that.
- Jitter of 10 ms on each link held a pair at 2.6 of 10 Mbit/s. A baseline now includes up to 15 ms of measured jitter, which gave 8.3. The uploads' own bursts then passed for jitter, so the allowance rises only slowly.
- A pair's rate first grew by 30% for each chunk, which takes 2 s at 1 Mbit/s. It now doubles each second.

## Results

| Lab | 0.5.0 | Now |
| --- | --- | --- |
| Ten browsers, 240 s, with the buffer floor | 3 to 7% without the floor; 2.3% with a prototype of it | 46.2%, and 64.9% with [subflows](lossy-paths.md) and the later tuning. One run each |
| A downlink of 12 Mbit/s | 7% | 69 to 73% in seven runs; 62 to 75% in seven earlier ones |
| Added delay p50, p95 and p99, one downloader | 6, 33, 57 ms | 4, 33, 54 ms |
| The same with two | 7, 32, 42 ms | 6, 36, 46 ms; 11, 52, 70 ms with the later 95% below, beside three other experiments |
| Mbit/s beside the household's upload, after 5 s | 0 to 1.6 | 0 to 0.9 |
| Mbit/s 5 to 10 s after its end | 0 and 0.4 | 8.1 and 7.8 |

The first version had a p95 of 59 and 65 ms there, and kept 0.4 to 2.9 Mbit/s beside the household, in a run that shared six cores with a second experiment.

Each part alone, as the loss of peer share when it is switched off. `ten-browsers.json` in virtual time has 68.8% as the mean of six seeds.

| Part | Points |
| --- | --- |
| Subflows | 4.2 |
| Probes as datagrams | 1.3 |
| Time in contention with the origin does not count | 1.0 |
| A rate for each pair, beyond several transfers at once | 0.5 |
| Standby pairs and uploaders as paths | 0.2 |
| One-way delay | 0.2 |
| The return to the proven rate, beyond the faster growth | 0.2 |

The last four are within the noise. The parts stand in for each other, and that audience is near its ceiling of 74%.
In a swarm of 160 viewers who play 6 Mbit/s on downlinks of 10, the uploaders' own downlinks are often full. There, one-way delay gave 4.2 points of 70.6, and the further paths 1.1, in one run each.

On the narrow downlink, the first 13 s belong to the CDN, which fills the buffer floor while the uploader yields. Full growth at once after such a queue gave 64 to 69% in the lab, and was dropped.

## What limits `internet.json`

Upload is scarce there: all uplinks together have 66% of the demand, of which packet headers take 7%. In a swarm of one rendition with 200 viewers, uploaders used 75 to 80% of their uplinks, and a fixed rate of 90% gave
only 1 point more bytes from peers. Returning to 96% of the proven rate in place of 90% gave 1.4 points, for about 10 ms more in the p95 of three downloaders; 95% was kept. A target of 25 ms gave 1.3 points,
but the rate then overshot a queue of 50 ms unnoticed, saturated uploaders took themselves for idle, and seeding cost 11 points in place of 2.5. A longest wait of 4 s and a limit of 5 uploaders gained nothing.

The rest of the capacity idles in small swarms, and only seeding can use it. Many ranges went to uploaders that had filled up while the tracker's answer waited for the periodic frame, so a seeder now checks again.
Ranges on links of 25 and 50 Mbit/s were mostly served 2 to 11 times, and most of those on busy links of 3 and 9 Mbit/s less than once, so such links no longer seed.

| A mixed audience of 330 viewers, 420 s in virtual time, one run each | Offload | Peer share | Seeded bytes, of those played |
| --- | --- | --- | --- |
| No seeding | 40.8% | 41.8% | 0 |
| As it was | 39.3% | 44.0% | 3.9% |
| With the second check | 40.1% | 44.1% | 3.2% |
| And the rule for slow links, with a shorter read-ahead for viewers who do not upload | 40.6% | 44.0% | 2.6% |

A run of 420 s charges a range in full and sees only part of its return: the last two minutes had 48% with seeding and 43 to 44% without.

`sim internet.json --scale 0.001`, cut to 420 s and before the rule for slow links, gave an offload of 36.0%, a peer share of 41.5% that was still rising, and a lag of 5.6 ms, on 10 cores. **That misses the goal of 45%.**
It had 0.088 steady frames per viewer-second, against 0.068 for 0.5.0 at half the offload. Two thirds of them replace uploaders. On 5 or 6 cores, the generator saturates, and the peer share was 0 to 20%.

`estimate` now gives each uploader 80% of its uplink and each pair 2.7 connections. With all idle capacity seeding, it predicts 45%, so that goal is at the ceiling of an ideal flow. It assumes half, which gives 37%.
`internet-hard.json` ran only at scale 0.0002, for 240 s in virtual time. It had an offload of 25.7%, where `estimate` gives 21.5%. At scale 0.001, `estimate` projects 33%.

## The full runs

These are of commit befa8660, with all of this release's work on peers. They ran side by side, each on cores of its own, and none had a violation.

| Run | Offload | Peer share | Within one ISP | Waste | Honest uploads paid | Steady frames per viewer-second | Network lag, p95 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `sim internet.json --scale 0.001`, 900 s | **37.7%** | 42.3% | 46.8% | 4.1% | 99.98% | 0.078 | 6.2 ms |
| `sim internet-hard.json --scale 0.001`, 900 s | **27.5%** | 32.0% | 41.6% | 4.0% | 99.96% | 0.068 | 1.3 ms |

Both miss their goals of 45% and 40%. The first run's generator had a lag of 184 ms at the 99th percentile, so it was short of CPU at times. Seeding and waste are the 4.6 points between peer share and offload.
`estimate` was 5 points too high for the second.

The lab's ten browsers got 66.8, 67.0 and 66.7% in three runs of 240 s, at 5.16 to 5.17 Mbit/s, with no stall and no buffer under 6 s. The CDN sent 0.35, 0.35 and 0.36 bytes for each played byte.

## Pages that are short of CPU

The browser test "a pair forms through a neighbour" once timed out in CI. Five copies of it on six cores, which is 30 pages, reproduce that with the old controller (at least four of five) and with the new one (five of five).
The last page gets a few chunks, and then mostly has no uploader for the rest of the test's 90 s. The probable cause is the exclusion of 2 minutes after a pair that fails before it is proven; no trace has confirmed it.
The test passed 18 of 18 times with three copies on six cores, before the new controller. CI's compute steps had shared the browsers' cores under the idle policy, which ranks threads only within an autogroup, and now stay off them.
A shorter first exclusion would help slow devices too, but costs more offers to liars, and was not tried.
