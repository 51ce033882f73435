# Pairs, chains and the cache across a change of title

## The problem

An autoplay cost each viewer 46 packets and 12 opens within 15 s, with a peak of 5.4 times the steady packets, and the scenario needed a budget of 1.5 ([baselines](burst-baselines.md)).
Each viewer ended its pairs, redeemed, joined the new swarm, and paired again, mostly with viewers that it had just left.

## Options

| Option | Result |
| --- | --- |
| Let one `Peer` change its title | Not built. Every field needs a reset, and a read that races with the change could return the other title's chunk under the same index |
| Move running sources and sinks to the next `Peer` | Not built. Each has two goroutines that use its `Peer`'s mutex and manifest, with chunks in transit |
| **Drain the pair as at its end, keep the connection and the chains, and start a new pair on them** | Chosen. A source or sink never sees two manifests, no token is owed at the change, and the resumed pair passes the checks of any offer. It costs three round trips |
| End the uploader's pairs when it moves on | Not built. An uploader is ahead of its downloaders by up to its cache, so they would lose it for the last minutes of every episode. The earlier `Peer` keeps serving instead, and only the downloader moves a pair |

A viewer has all of a title about a minute before it ends, so the idle timeouts would have ended every pair before a real autoplay. The workloads do not show that, because their viewers switch in mid-title.
Such pairs wait in standby, as [mismatched ones](pairs-across-renditions.md) do.

`Close` keeps its meaning, so Go programs gain only by calling `HandOver`. Pages and `mobile` already say when another title follows, so they gain unchanged.

## Who shows a ticket first

A ticket names its title by a public digest, so whoever shows one first reveals the title to a neighbour that may have no right to it.

| Option | Result |
| --- | --- |
| A keyed tag, from a secret that comes with the title's ticket | A subscriber could collect the secrets of the whole catalog, and test them all against one tag |
| A private equality test on the title's name | It allows one guess, but needs no ticket, and the next episode is easy to guess |
| **SPEKE, on a generator that comes with the ticket** | Chosen. A guess needs the gateway's secret, and each key tests one title. The gateway derives the generator, so no viewer needs a hash to the curve |

The first draft answered `Resume` with an empty acknowledgement. An uploader without the generator could have sent that too, and would then have received the downloader's ticket in its first `Status`.
The answer is now sealed, and holds the uploader's ticket. Generators do not rotate, since two neighbours would hold different ones around each rotation.

## The peer share after the change

An audience starts the episode within seconds, so a kept uploader is ahead by a fraction of a second, and has nothing in time unless the head of its group reads ahead.
The origin serves the first 15 s in any case. These are the shares of 80 viewers that all switch within 10 s, in virtual time with the real tracker, for two or three seeds:

| Variant | From 20, 25, 30 and 45 s after the first switch | Frames in the first 30 s |
| --- | --- | --- |
| `Close`, and a new `Peer` | 37, 63 to 65, 76, 86 to 95% | 941 to 1,010 |
| Kept pairs | 48 to 49, 80 to 82, 86 to 87, 86% | 201 to 276 |
| Each capable uploader also reads 10 s further ahead from the origin | 32 to 36, 62 to 64, 82 to 85, 93 to 94% | 280 to 313 |
| **Kept pairs, a seeding head, and searches spread over 15 s** | 42 to 44, 74 to 80, 82 to 87, 94 to 96% | 207 to 224 |

A trace of `sim` showed why it was sometimes slower than this. The election needs spare capacity, and the first viewer that could seed announced none, because kept pairs that received nothing filled its slots.
So a viewer that has downloaders, and has received nothing 3 s after the change, now seeds. Two wrong guesses came first: announcing free uploaders at once, and running the election among the neighbours.
Neither moved the share by more than 3 points.

## Results

**`bench`** passes the autoplay scenario at a budget of 0.75 with seeds 1 to 3, with peak ratios of 1.09, 1.04 and 1.05. The first commitment's p99 is 250 ms, and at most 0.28% of payments and 0.55% of pairs are missed. No lower budget was tried.

**`sim`** ran for 200 s at a scale of 0.0003, with an autoplay over 10 s at 120 s, and seeds 1 to 3 side by side on 32 virtual AMD EPYC cores. The baseline is the same commit with `Close` instead of `HandOver`.

| | `autoplay.json`, baseline | `autoplay.json` | `internet.json`, baseline | `internet.json` |
| --- | --- | --- | --- | --- |
| Peak ratio of packets | 4.9, 5.4, 5.5 | 1.9, 1.8, 1.8 | 8.2, 8.2, 7.3 | 2.4, 2.9, 2.6 |
| Packets per switch | 44, 45, 41 | 6.7, 5.3, 5.9 | 75, 72, 73 | 10.8, 11.4, 6.1 |
| Opens per switch | 7.5, 7.5, 6.9 | 1.3, 1.2, 1.3 | 9.0, 8.5, 8.7 | 1.3, 1.7, 0.8 |
| Offload | 88.3, 86.4, 87.6% | 87.8, 85.0, 86.1% | 24.1, 21.5, 19.8% | 25.0, 23.6, 21.8% |

- `sim`'s peak is not within a quarter of `bench`'s. With fewer than 700 viewers, its steady traffic alone peaks at 1.8 to 2 times its mean, and no larger audience was run.
- On `autoplay.json` the peer share is 91 to 93% before the event, 79 to 82% from 20 to 30 s after it, and 89 to 92% from 30 to 40 s, which the baseline also reaches.
- On `internet.json` it is 4, 6 and 7 points below its earlier value from 30 to 40 s, and within 5 points from 40 to 50 s.
- Offload on `autoplay.json` is 0.4 to 1.6 points below the baseline, although the peer share is equal. The cause was not traced. Chunks that seeders had read ahead when the run ended may explain it.

## Four faults that a review found

A reviewer (a model) found them by reading, and a test showed each before its fix. The results above precede these fixes.

| Fault | Fix |
| --- | --- |
| The reason of a decline differed between a wrong and a right guess of the next manifest, and then named its digest. A viewer with only the earlier ticket could bypass SPEKE that way | The ticket is verified first, and one text answers every invalid ticket and every other manifest. The signature precedes the comparison of titles, and offers are no longer routed by manifest, since the time and the choice of `Peer` also depended on the guess |
| The earlier `Peer` accepted new downloaders, which needs the consent to serve earlier titles | It declines every offer, names no transport in its `Status`, and closes with its last downloader. It needs no setting, since with that consent a `Seeder` takes the title and there is no hand-over |
| The earlier `Peer` kept the network policy of its last ticket, for up to about 18 minutes after a change | It stops when that ticket expires, or when a new one has another policy. Its time is thus 2 to 10 minutes instead of 10. Renewing both tickets would keep the 10, at the cost of a request for each viewer |
| A page dropped `updateSettings` until `handOver` had resolved, and missed a metered link until the next title was attached | The settings are applied once it has resolved, and a listener remains until the session has closed. That listener applies the settings of the title that last set them, so it cannot undo the next title's off switch |

The cost of the declines was measured with 80 viewers, about half of them uploaders, in virtual time with the real tracker. The figures cover 70 s from the first switch, for three seeds.

| Viewers that switch | Frames before | Frames after | Peer share before | Peer share after |
| --- | --- | --- | --- | --- |
| All, within 10 s | 178, 145, 172 | 148, 161, 158 | 82.6, 85.0, 85.1% | 84.9, 84.2, 85.1% |
| All, within 60 s | 196, 155, 211 | 239, 172, 225 | 84.0, 85.1, 84.5% | 81.1, 84.5, 82.8% |
| Half, within 10 s | 320, 271, 272 | 359, 286, 327 | 88.9, 88.8, 88.8% | 88.0, 88.7, 88.0% |

A short autoplay is unchanged. Where viewers stay behind, there are about 13% more frames, and the peer share is 0.6 to 1.7 points lower. No ticket expired in these runs.

## What remains

- `bench` stops offering to a viewer in its earlier title as soon as it has switched, as it does after an exit. The shipped peer learns of that later, and its offers are declined, so `bench` understates them.
- The tracker names a viewer in its earlier title until its next frame, for up to 55 s. Each offer to it costs a decline and a chain.
- A seek, `Linger` and `StopPlayback` still end a viewer's pairs, and so does a `Seeder` that takes the earlier title. Skipping an introduction is a seek.
- A pair's further connections for lossy paths end at the change, and are proposed again.
