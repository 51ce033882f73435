# Recovering the offload that the periodic frame cost

Upcoming ranges were later shipped in another form: [Where the upload of `internet.json` idles](idle-upload.md).

## Problem

Against the baseline b235986, offload had fallen by 1.4 points on `finale.json` and 2.3 on `realistic.json`. **No remedy was shipped:** none survived repetition.

These are single runs of `sim --scale 0.0005 --unreachable-pairs 0.2 --connect-delay 700ms` on 8 virtual AMD EPYC cores, with the baseline in brackets.
Swarms are small at that scale, which lowers the peer share. Start-up p95 was 0.3 s in each, and rebuffering below 0.01%.

| Workload | Peer share | Offload | Steady frames per viewer-second | Waste | Uploaders paid |
| --- | --- | --- | --- | --- | --- |
| `finale.json` | 92.4% (92.8) | 90.7% (92.1) | 0.051 (0.082) | 4.6% | 99.96% |
| `realistic.json` | 52.7% (54.4) | 50.7% (53.0) | 0.051 (0.099) | 0.8% | 99.98% |
| `thin-upload.json` | 48.4% (48.3) | 48.1% (48.0) | 0.050 (0.128) | 0.7% | 99.97% |
| `cheaters.json` | 90.4% (90.8) | 89.2% (90.1) | 0.163 (0.202) | 4.8% | 99.53% |
| `liars.json`, which has another seed | 94.4% | 94.7% | | 4.6% | 99.96% |

## Method

Commit c043009, with the `sim` of [the periodic frame](periodic-frame.md) that moves no chunk bytes, at scale 0.0005, seed 1, with `--connect-delay 700ms --unreachable-pairs 0.2`.
`realistic.json` was cut to 360 s. Each figure is one run, mostly with three runs on 8 cores. The spread of equal runs was not measured, and is probably near a point.
Seventeen more runs had a generator lag of 0.27 to 17 s and were discarded. They included every variant for `finale.json`, and the only run of short ranges without upcoming ones.

## Where the loss is

Idle upload on `realistic.json`, in percent of what all connected devices would play:

| Uploader | Baseline | c043009 |
| --- | --- | --- |
| Plays the largest title | 0.4 | 0.5 |
| Plays another, with no seeded range | 1.4 | 2.4 |
| Plays another, and seeds | 1.5 | 2.0 |

So the larger part is devices that have no range, and not ranges that nobody finds. I had guessed the opposite, and first built upcoming ranges: the tracker names a range
up to a minute before the viewer reaches it, so that the viewer buys all of it.

## Variants

Every row after the second has upcoming ranges. "Tail" omits a range with under 32 chunks left, and "short" is tail with a usual length of 128 chunks.

| Variant | Frames per 1,000 viewer-seconds | Share | Offload | Return of seeded bytes |
| --- | --- | --- | --- | --- |
| Baseline | 93.9 | 56.8 | 54.9 | 3.1 |
| c043009 | 49.8 | 54.9 | 52.6 | 1.9 |
| Demand is origin bytes less 0.3 of peer bytes | 48.8 | 54.8 | 52.6 | 2.0 |
| Demand only from viewers whose search found under 3 holders | 50.1 | 54.9 | 52.7 | 2.0 |
| Every seed request is sent at once | 50.6 | 55.5 | 53.3 | 2.3 |
| Usual length 160, not 256 | 49.1 | 55.7 | 53.8 | 2.6 |
| Usual length 400 | 49.9 | 55.1 | 52.9 | 2.1 |
| Tail | 49.9 | 55.3 | 53.3 | 2.3 |
| Short, and demand recorded 110 chunks earlier | 48.6 | 54.8 | 53.2 | 2.4 |
| Short, and no back-off between deferred seed requests | 49.2 | 54.4 | 52.6 | 2.0 |
| **Short, and a seed request at once from 15 Mbit/s** | 50.3 | 56.2 | 54.4 | 2.8 |
| The last two together, and demand recorded earlier (lag 69 ms) | 50.6 | 55.3 | 53.6 | 2.8 |
| Those two, and both filters on demand (lag 61 ms) | 50.6 | 54.9 | 52.9 | 2.2 |
| Those two, and `demandMargin` 1.5 (lag 182 ms) | 53.2 | 55.4 | 54.2 | 3.5 |
| Those two, and `ampleCandidateCount` 2 | 49.3 | 55.3 | 53.3 | 2.4 |
| Those two, and `urgentSpareKbps` 2,000 | 50.6 | 55.6 | 53.8 | 2.5 |
| Those two, and every frame takes all redemptions | 50.6 | 55.9 | 54.4 | 3.1 |

The bold row is within a point of the baseline, but it is the best of 15 noisy runs. The seven runs with its prompt seed request average 53.8, which is the better estimate:
about half of the loss. No row shows a gain from upcoming ranges themselves. `experiments/upcomingranges` has the bold row.

## The constants without upcoming ranges

These runs are of 5e17408 at scale 0.001, cut to 540 s, again without chunk bytes. Two runs of the baseline had a share of 58.4 and an offload of 56.9 each. Two of 5e17408 had 57.2, and 55.5 and 55.3, with 47.9 frames.
So equal runs differ far less than I had assumed, and the loss is 1.2 points of share and 1.5 of offload.

Sixteen runs then varied seven constants in a fractional factorial design, so each effect is a difference between two means of eight. Four runs had a generator lag of 59 to 418 ms, and all four have the third change.

| Change | Frames | Share | Offload |
| --- | --- | --- | --- |
| Usual length 128 | +1.1 | -0.3 | +0.1 |
| A seed request at once from 15 Mbit/s | +1.3 | +0.2 | +0.1 |
| Tail | +1.0 | -0.4 | -0.3 |
| `minSpareFraction` 0.2, not 0.35 | +0.8 | -0.1 | -0.8 |
| `replacedFraction` 0.35, not 0.15 | -0.1 | 0.0 | -0.1 |
| `playingSpareTimeConstant` 25 s, not 60 | -0.4 | -0.1 | -0.8 |
| `demandMargin` 1.5, not 3 | +1.4 | -0.2 | -0.1 |

The bold row's gain did not recur. More eager seeding clearly lost, so I guessed that less would win. It did not, in one run each:

| Variant | Frames | Share | Offload | The same with the prompt seed request |
| --- | --- | --- | --- | --- |
| Time constant 120 s | 46.6 | 56.6 | 55.1 | 46.3, 56.8, 55.2 |
| `minSpareFraction` 0.55 | 45.9 | 56.7 | 55.3 | 46.4, 56.4, 55.1 |
| Both | 43.9 | 55.1 | 54.0 | 44.8, 55.8, 54.8 |
| `minSpareFraction` 0.75 | | | | 44.7, 55.7, 54.9 |

The shipped constants are therefore near a local optimum. Three variants meet the goal of 45 frames, but each gives up half a point of offload or more, which is worth more than the frames.

## What the frames are

Per 1,000 viewer-seconds, on c043009:

| Cause | `finale.json` | `realistic.json` |
| --- | --- | --- |
| Periodic frames and redemptions | 13.9 | 15.4 |
| Answers | 10.6 | 8.0 |
| Clients that are not peers, mostly cheaters | 7.4 | 7.8 |
| Offers | 4.8 | 5.8 |
| Opens alone | 4.3 | 3.3 |
| First frames, and a `Join` in a later one | 3.1 | 2.2 |
| Searches and announcements | 2.4 | 5.4 |
| All, with the rest | 50.6 | 49.8 |

Offers inside the `Join` would save at most one frame for each join, so at most 3.1 and 2.2, which does not reach 45. They were not built.
Scale 0.0005 had two cheaters of each kind among 1,000 viewers, where the workload asks for one, so scale 0.001 may show fewer frames.
