# Where the upload of `internet.json` idles

## Problem

`sim internet.json --scale 0.001` had an offload of 37.7% for a goal of 45%, and kept 46.8% of peer bytes within one ISP for a goal of 50%. `internet-hard.json` had 27.5% for a goal of 40%.
Nobody knew which policy lost what. **All three goals are still missed.**

## Method

A full run needs 10 cores for 15 minutes. Its profile is flat: SHA-256 has 18%, the packet model 16%, the scheduler 18%, and the pieces most of the rest. So the variants ran in two throwaway drivers,
with the shipped peer and tracker under `testing/synctest`, `test/fakeservice` in place of the cluster, and no cheaters, hashing or signatures.

| Driver | Network | Audience | Spread of equal runs |
| --- | --- | --- | --- |
| Fluid | A fixed rate of 80% of each uplink, and the Mathis rate for each connection. It has no queues and no rate controller | "Full" is the workload, for 600 or 720 s. "Small" is 700 viewers on 5 titles of half the length, for 420 or 480 s | About 0.3 points, judged by variants without an effect |
| Packet | `sim`'s model and the rate controller | "Dense" is 110 viewers of one rendition, for 150 s without seeding | About 1 point |

Every 2 s, the drivers charged each uploader's unused capacity to its state. They also knew whether viewers that it could reach were loading its chunks from the origin.

## The account

These are percent of the played bytes, in the full audience before any change. The second row is the fluid driver's assumption. In the packet driver, saturated uplinks of 3 to 25 Mbit/s carried 80 to 86% of their capacity as chunks.

| | Points |
| --- | --- |
| All uplinks | 67.0 |
| Packet headers (5.0), and the rate controller's margin | −13.4 |
| UDP is blocked | −0.7 |
| Idle or partly idle, with little or no reachable demand for its chunks | −5.3 |
| Idle or partly idle, with such demand | −3.7 |
| Gaps on a busy link | −0.9 |
| **Bytes between peers** | **43.2** |
| Fetched and never played | −4.7 |
| Fetched for seeding | −2.3 |
| **Offload** | **36.2** |

Of the 10.6 idle points, 7.7 are on links of 25 and 50 Mbit/s, 3.0 behind a symmetric NAT, and 3.9 on devices whose downlink of 2.5 or 6 Mbit/s needs minutes to fetch a range. Viewers without any uploader load 59% of the origin's bytes.

**45% needs nearly all of the idle capacity.** With the same margin, waste and seeding, the offload would be 46% if nothing idled that can be reached. In the small version of `internet-hard.json`, 20 of 53 points idle.
Uploaders behind a symmetric NAT without IPv6 have 9 of those, since only 14% of the viewers admit them.

## What was kept

| Change | Driver | Its own gain |
| --- | --- | --- |
| A tracker names a range that stays in place up to 55 s early, and the pair waits for it | Fluid, small | 0.6 points over a lead of 25 s, which had 0.3 over none |
| A viewer with few sources keeps a saturated or a proven uploader for 2 minutes, and that uploader keeps it while a slot is free | Fluid, small, without seeding | 0.3 points. Frames fell from 0.047 to 0.042, and chains from 100 to 83 for each viewer-hour |
| Up to 32 subflows in place of 9, while other pairs use up to 80% of the uplink in place of 50% | Packet, dense, three seeds, together with the aligned pieces below | Links of 50 Mbit/s went from 62, 69 and 81% of their capacity to 75, 76 and 84%. The offload rose by 0.5 points, and connections by a fifth |
| Links below 4 Mbit/s do not seed | Fluid | Their ranges cost 0.40 points and returned 0.13. The gain was not measured alone |
| A player asks for a range in every periodic frame | | Not measured alone |
| All of these, with earlier subflows and `ampleCandidateCount` 2, which were then dropped | Fluid, full | From 36.9 to 39.0%. Frames fell from 0.052 to 0.048 |

In the dense audience, keeping pairs and adding subflows raised the share within one ISP from 62 to 67%, and cut the frames from 0.074 to 0.061, as means of four seeds.

[An earlier attempt](upcoming-ranges.md) found no gain in upcoming ranges. It had ideal links and one rendition, and needed a flag in the protocol. This one needs none, because the pair forms at once and the uploader's `Status` has the range.

## Results of `sim`

Each row is one run at scale 0.001 on 8 virtual AMD EPYC cores. None had a violation or a rebuffering of 0.01%, and honest uploaders were paid for at least 99.95% of their chunks.

| Run | Offload | Peer share | Within one ISP | Waste | Steady frames per viewer-second |
| --- | --- | --- | --- | --- | --- |
| `internet.json`, 900 s, before (befa8660, 10 cores) | 37.7% | 42.3% | 46.8% | 4.1% | 0.078 |
| `internet.json`, 900 s, 5588d08c | **40.7%** | 44.7% | 48.9% | 4.1% | **0.082** |
| Its seconds 60 to 330, with all frames | 36.7% | 41.6% | 51.1% | | 0.0775 |
| The same seconds, with the rule for slow chunks | 37.4% | 42.1% | 51.3% | | 0.0760 |
| `internet-hard.json`, cut to 450 s, with that rule | 27.7% | 32.5% | 41.5% | 4.2% | 0.070 |

**The frames rose, although both virtual drivers predicted a fall.** Replacements and their answers are 64% of them. The fluid driver has no stalls and ample balances, and has only 0.048.
The earlier run was short of CPU at times, and the two commits also differ by other work, so not all of either difference is due to these changes.

The rule for slow chunks followed that run: a chunk that arrives at 250 kbit/s is no stall. In the dense audience, nearly all stalls were the first chunks of honest pairs.
The rule cut the frames there by 7%, and the offload by 0.5 points over eight seeds. In `sim` it cut replacements by 8% and lost no offload, so it was kept.

## What failed

| Variant | Result |
| --- | --- |
| Demand is forecast from the 8 buckets upstream, and not read where it is now | 39.4 against 39.0%, which is near the noise. It also sent seeders behind a crowd in the first buckets. `experiments/demandforecast` has it |
| The tracker also names saturated uploaders; seeders always count as having room; spare capacity is announced at once from 1.5 Mbit/s | Within 0.2 points each. I had guessed that stale announcements were the largest cause |
| 6 to 12 uploaders in place of 3 to 8; a read-ahead of 55 s for all | 0.3 points each, for a fifth more chains or for more waste |
| Seeding from 20% and 5 Mbit/s of spare capacity; ranges of 384 chunks | The peer share rises by what the ranges cost |
| Open viewers prefer symmetric uploaders, and other uploaders serve them last | 0.4 points on the hard audience, for 3.3 points less within one ISP |
| 7 subflows for each pair | No gain, and 40% more connections |
| A subflow after one late chunk and two paid ones | No clear gain. Two downloaders with false timestamps then added over 160 ms to the household's delay in 3 of 24 runs |
| More transfers at once | No gain, and up to 12 points less within one ISP |
| The rate returns to 98% of the proven one, and forgets more slowly | Busy links carried 3% more, with 10 ms more queue and three times the stalled pairs. The offload did not rise |
| Pieces that fill whole packets | 3% fewer bytes on links of 3 Mbit/s, which is about 0.15 points |
| A path counts only after an echo without a queue | The mean queue fell by about 1 ms |

## Small swarms

- A first failed pair excluded its uploader for 2 minutes, although a stall of either end causes one. It is now 10 s, and the viewer then searches if it has no pair. A second failure costs as much as before.
  `liars.json` at scale 0.0003 had an offload of 90.5% with and without its liars, and a peer share of 88.8 against 90.8%. Each is one run, with a generator that was short of CPU.
- An unmeasured uplink counted as 5 Mbit/s, and so had 6 slots. Of 8 joiners at one idle uploader, 2 were declined, and in virtual time waited for 20 s. It now has 10 slots.

## Two cycles of the rate controller

Two tests of `test/uplink` failed now and then, and traces showed a cycle in each. Both fixes followed the runs of `sim` above. Neither was tried with browsers.

| Cycle | Fix | Before | After |
| --- | --- | --- | --- |
| A lone downloader with 12 Mbit/s got 3.5 or 4.6 of its 5, and loaded the rest from the origin. Each of those queues passed for the uplink's limit, and kept the growth slow | On an only path, a queue that rises faster than the growth explains is still yielded to, but is no limit | 9 of 240 runs | 0 of 300 |
| Two downloaders with false timestamps made the rate overshoot. The deep queue took so long to drain that it passed for the household's, so fast growth resumed and overshot again | The time in which an own queue drains counts its longest round trip, and not its last | Over 160 ms in 7 of 236 runs | At most 116 ms in 244 |

I first blamed subflows for the second, and a rule against them behind a queue changed nothing.

## What remains

- Seeding needs 5 minutes to reach its level, in which the offload is up to 7 points lower. A run of 900 s pays about 1.7 points for that, and a steady audience would not.
- A seeder has at most half of a cache of 256 MiB, which is too short a range to fill 50 Mbit/s in most swarms.
