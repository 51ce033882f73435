# The model of `chunkpay estimate`

`sim` takes 20 minutes and 9 cores for one point. The model draws snapshots of each group of titles instead, and finds their largest flow
greedily, in 0.5 s for 40,000 titles. Its constants were chosen before these comparisons and not refitted.

| Audience | Model | `sim` | Error |
| --- | --- | --- | --- |
| `realistic.json`, three seeds of 840 s | 57% | 56.7% | +0.7 |
| the same with `--no-seeding`, 330 s | 49% | 52.8% | −4 |
| `finale.json` | 91% | 94.6 to 95.2% | −4 |
| `thin-upload.json` | 47% | 48.1% | −1 |
| `experiments/swarm/long-flat.json` | 35% | 37.4% | −2 |
| `experiments/swarm/short-restless.json` | 54% | 61.4% | −7 |

It errs low, most with many seeks. A likely reason, not tested: it counts only the range played since the last seek, whereas `sim` starts
with full caches and serves older ranges too.
