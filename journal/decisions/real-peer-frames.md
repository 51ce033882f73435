# Why real peers sent twice the frames of `bench`

## Problem

On `finale.json`, `bench` counted 0.041 frames per viewer-second and `sim` 0.09. Both run `internal/viewer/pairing`, so either the peer wasted frames or
the driver skipped work, and the key number was too low.

## Method

A temporary build labelled each frame with the deadline that forced it, and each pair with the reason for its start and its end. `sim` ran at scale
0.0003 (622 viewers) and `bench` at 0.01, on six cores of a busy host. Each figure is one run.

## Causes

Of `sim`'s 10,600 frames:

| Cause | Frames | Whose |
| --- | --- | --- |
| The first 15 s. Some first pairs were still forming, and every initial viewer raises its buffer from 3 to 13 s at once, which saturates the swarm | 3,400, against about 600 in a steady 15 s | The simulator's |
| The smallest run has one cheater of each kind and a whole ring, which is 1.6% of its viewers and not 0.6% | About 1,300 | The scale's |
| Requests for a range to seed | 520 | The peer's |
| A closing viewer left its swarm in a frame of its own | 300 | The peer's |
| Searches 1 s after the last, an empty reserve funded after 2 s, and standby pairs ended after 20 s without spare upload | About 900 | The peer's |
| A seek ends all pairs, and their replacements go through the gateway. `bench` had kept them | 0.005 per viewer-second | **The driver's** |

## Changes

| Change | `sim` | `bench` | Kept |
| --- | --- | --- | --- |
| None | 0.095, 0.090 | 0.041 | |
| `bench` ends all pairs at a seek, and fewer otherwise, so that the workload's pair lifetime holds | | 0.046 | Yes, although it raises the key number |
| Seed requests and withdrawals join other frames; `sim` waits 2 s for the remaining first pairs | 0.082 | | All but the seed requests |
| Searches after 2 s, doubling; an empty reserve waits 20 s; an unusable standby pair stays for 45 s | 0.074 | 0.044 | All but the 45 s |
| A supplied uploader never forces a frame when it becomes idle (in the run above) | No fewer announcements | | No |
| At most one standby offer in 2 s, after a burst of 12, on `redemption-burst.json` | | 7% fewer chains, 11% more frames, the same CPU time | No |
| Initial viewers of `sim` fill their buffers before second 0 | Not run | | No: it would also raise the peer share, which is compared with earlier releases |

`realistic.json` then seemed to lose 2.6 points of offload, so the two waits that matter where upload is scarce were withdrawn. That comparison was not sound: the same old build
gave 52.4% and 48.4% as the generator's lag rose from 0.09 to 1.6 s. At scale 0.001, side by side, both builds were starved of CPU for four minutes, with offloads of 50.3% (new) and 51.1%. In each
of the last four minutes, their median peer shares were within 0.8 points, at 58 to 59%.

With real seeks, the p99 of `replacement` rose from 97 to 266 ms: a viewer's fourth to sixth slots need a search, an offer, an answer and an open, each
in its own window. The wait that lets pairs share an open was 50 ms, and so missed a window. At 20 ms the p99 was 252 to 256 ms, and at 5 ms it was 221, with no more frames.

## Result

At scale 0.001, `sim` counts 0.078 frames, down from 0.091, and `bench` with `sim`'s peering 0.042. **They still do not agree within 25%.** `sim` relays 43% of its pairs and `bench`
80%, because `bench` has no play positions or upload limits, and `sim`'s first seconds remain. The later second search has a cost: on `thin-upload.json`, the p99 of a
first commitment is 2.1 s, against 0.5 s at c3204ff. Playback does not wait for it.

## The slowest redemptions

The slowest opens and redemptions of a finale took 11 to 16 s. Closing an unused chain counted as a write that credits nothing, of which an account has two a second, and
the busiest uploaders receive more standby chains than that. A chain closes only once, and its payer's limit on chains already bounds it, so closing is now free.
Runs on real machines still had redemptions of 4 to 10 s. A gateway counted a full request as 21, so an uploader that left with more than 600 chains
was held to one request a second. It now counts as 3, and the burst takes a whole wallet. The slowest redemption at scale 0.01 is now 0.2 s. Opens of 17 to 28 s remain at scale 0.1. At 0.01, the only slow one was that of a double-spending cheater at its own limit on chains.

## A false violation

One `sim` run in four reported three accounts with less escrow than expected, each short by unused chains and with the exact amount paid out. A gateway cancels
the released chains of a viewer that has left, 3 s later, and no client sees that reply. That is the only path that we found by which an unused chain closes unseen, but
the run did not recur under tracing. The verifier now allows it for unused chains whose payer and payee have both left.
