# Fewer chains that never pay

## Problem

In a finale, about a third of the chains that end have never paid. Each costs an open, a final redemption and a settlement on three replicas.

## Method

`bench finale.json --scale 0.004` ran with the real-network flags, once for each rule. These are counts, which do not depend on the machine's load.
From the profile at scale 0.1, a frame costs the service about 40 µs and a chain about 10 µs, so a rule that saves four chains may add one frame.

| A funded pair ended without a payment because | Pairs |
| --- | --- |
| Its downloader left | 18,800 |
| Its uploader left | 12,600 |
| Its downloader sought | 6,900 |
| It was one of a joiner's first three, and never connected | 2,400 |
| Another cause | 1,800 |

In the same 180 s, 121,000 pairs ended that had paid. So nearly all unused chains are the standby reserve, which exists to save frames.

## Options

| Rule | Chains of the run | Frames for each 1,000 viewer-seconds | Verdict |
| --- | --- | --- | --- |
| A reserve of 100 s, from the churn of the last 3 minutes | 138,300 | 42 | The rule until now |
| 60 s | 126,700 | 45 | The frames cost more than the chains save |
| 140 s | 144,100 | 42 | No gain |
| A slot waits 1 s for others before it is funded, not 0.2 s | 139,500 | 42 | No gain, and the p99 of a replacement rose from 2.3 to 3.1 s |
| Two first offers, not three | 136,300 | 41 | About 1% of the CPU time at scale 0.1, but that p99 rose to 3.2 s. Its cost in offload behind real NATs is unknown |

A second series had two first offers in every run:

| Reserve; averaging time | Chains | Frames |
| --- | --- | --- |
| 100 s; 3 minutes | 136,500 | 62,500 |
| 80 s; 3 minutes | 130,000 | 63,400 |
| **90 s; 10 minutes** | 129,000 | 62,700 |
| 70 s; 10 minutes | 122,800 | 64,400 |

Three minutes hold about nine ends, so the old estimate varied by a third through chance alone, and it grew during a wave of exits, when standby chains are least likely to pay.
The longer average saved 5.5% of all chains, or about a sixth of the unused ones, with no more frames.

## Decision

The reserve covers 90 s, and the churn is averaged over 10 minutes. A new viewer's assumed rate still weighs only as much as 3 minutes of observation, because with the full weight a swarm like
that of `churn.json` would need two minutes to get its reserve. A young viewer therefore gains less than the table shows. A joiner's first open is unchanged.

The cost in offload was measured with `sim`'s driver on a simulated clock, for 240 s of a dense audience on an Internet-like network, with seeds 1 to 6:

| | Offload, % | Mean |
| --- | --- | --- |
| Before | 39.4, 33.3, 37.4, 38.9, 40.2, 36.5 | 37.6 |
| After | 38.8, 32.8, 37.3, 39.2, 41.1, 36.9 | 37.7 |

## Wrong guesses

- Uploaders that linger before their exit were expected to attract many doomed chains. Only 4% of the unused chains were opened to one, which does not justify a new peer message.
- The design expected unused chains to be a large lever. At 10 µs each, all of them together are about 5% of the service's CPU time, and most cannot go without more frames.
