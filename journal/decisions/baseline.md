# The baseline

The first version that cleared a finale night end to end is commit
`d3e0c4a2c982b35db7e1299de0ad5fba2dd18e52`. It has a goroutine for each viewer
connection, the Raft log in Pebble, and one SHA-256 call for each token. Later versions are measured
against it. Its disk format was never released, and later versions do not read it.

## Figures

| | `bench finale.json --scale 0.01` | `sim finale.json --scale 0.0005` |
| --- | --- | --- |
| Machine | 8 virtual AMD EPYC (Zen 5) cores, otherwise idle | 32 such cores, load average 70 to 130 from other work |
| Viewers, mean | 21,245 | 1,036 |
| Violations, pending redemptions | 0, 0 | 0, 0 |
| Load carried | 99.9% of payments, 99.4% of pairs | |
| Busy service cores per million viewers | 91.4 | |
| Service CPU | 349.7 s, of which gateways 169.6 s | 81.5 s |
| Service memory | 1,653 MiB, of which gateways 910 MiB | 346 MiB |
| Open, p50 and p99 | 31 ms, 860 ms | 209 ms, 3,080 ms |
| Redeem, p50 and p99 | 25 ms, 688 ms | 110 ms, 631 ms |
| First commitment, p50 and p99 | 81 ms, 22.8 s | 762 ms, 7.9 s |
| Unredeemed age, p99 | 48.8 s | 50.3 s |
| Generator lag, p99 | 1,311 ms | 4,784 ms |
| Peer share | | 87.7% |
| Start-up p95, rebuffering | | 8.3 s, 13.9% |
| Honest uploaders paid | 99.96% | 99.86% |

One run each. Neither counts as a key number, because the generator lagged and the latency limits
were missed. The playback figures of the second column show the overloaded host, not the scheduler.

## What the figures said

- The estimate for plain code was 10 cores per million viewers. At this scale the truth was nine
  times that, and half of it was the brokers, which had almost nothing to do: 1,500 opens a second
  cost a whole core in ticks, heartbeats, small entries and syncs. Fixed cost hides everything else
  at a hundredth of the size, so the key number has to be measured at a tenth or more.
- A gateway held 41 KB for each viewer, against a target of 16.
- The long tail of first commitments was first blamed on the service. It was the generator, whose
  viewers queued behind one mutex for each swarm; an event loop in the generator removed it.
