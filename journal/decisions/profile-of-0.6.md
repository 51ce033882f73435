# The profile of 0.6.0, and what regressed

## Method

`bench finale.json --scale 0.1` ran with the real-network flags on a virtual EPYC with 32 cores, under `perf record -e cpu-clock -g`. Each figure is of **one run**, and runs of one setting differ by about 2%.
The first two columns ran side by side on 16 cores each. The third ran later and alone, with a trace of its joins, so its ratio to the others is only approximate.

| | 0.5.0 | With the sealed login and the new rounds | With the shorter frames and the fixes below |
| --- | --- | --- | --- |
| Cores per million viewers | 6.40 | 6.49 | 6.09 |
| First commitment, p50 and p99, ms | 238, 315 | 176, 254 | 168, 211 |
| Open and redemption, p99, ms | 252, 195 | 213, 215 | 195, 197 |
| Payments and pairs carried | 99.7%, 99.5% | **95.7%, 95.1%** | 99.7%, 99.5% |
| Chains, with the set-up | 3.76 million | 3.28 million | 3.31 million |
| Packets for each viewer-second, both directions | | 0.235 | 0.203 |
| Memory, MiB | 3,780 | 4,215 | 3,939 |

The table's last run is valid, and its slowest honest request took 866 ms. **The goals of 0.85 and of 180 ms are missed.**
Side by side with 0.5.0 at scale 0.05, `redemption-burst.json` cost 0.92 of it and `churn.json` 1.05, against a goal of 0.9. Other tenants disturbed the second pair.

## The profile beside the roofline

These are cores per million viewers. The samples cover 96% of the CPU time.

| | 0.5.0 | Last run | Roofline | Largest parts of the last run |
| --- | --- | --- | --- | --- |
| Handshake and login | 1.60 | 1.36 | 0.75 | `crypto/tls` 0.89; the seal and the token 0.29 |
| Frames | 1.60 | 1.57 | 0.60 | Sends 0.85, of which about half is the viewer's kernel on loopback; message logic 0.47 |
| Ledger, with its files | 0.94 | 0.90 | 0.95 | Applying 0.37; verifying 0.21 |
| Brokers' rounds | 0.48 | 0.49 | 0.14 | Raft 0.23; the scheduler 0.14; the log 0.11 |
| Links | 0.57 | 0.45 | 0.20 | |
| Event loop, tracker, collector and the rest | 1.00 | 1.05 | 0.32 | Tracker 0.24; collectors 0.19; 0.15 is cryptography whose callers `perf` could not find, mostly of logins |

## What had regressed

| Regression | Cause | Now |
| --- | --- | --- |
| 4% of payments and pairs were missing | The one process that accepts a host's joiners compared them with its own viewers, so an ordinary finale counted as a surge. Small runs have one process for each host, and never showed it | It uses the host's audience |
| 1% of the CPU time | Each gateway process decoded its configuration twice a second | Only a changed text is decoded |
| The tracker's time, 9.8 s against 7.6 | Probably routes and localities | 8.8 s |
| About 115 MiB in each broker | The trace of recent requests, which holds 70 MiB, and 16 MiB of closed chains' indexes | The trace keeps 16 MiB of chains in place of 64. That change followed the last run |
| About 5 MiB in each of 21 processes | A larger program, whose shared pages count in every process | Unchanged |

## Each change's own gain

| Change | Effect | Kept |
| --- | --- | --- |
| [The new rounds](rounds-that-a-join-starts.md) | 12 ms less for a first commitment, at the same CPU time | Yes |
| [A steadier reserve](unused-chains.md) | Up to 5.5% fewer chains | Yes |
| Snapshots at half the state's size, from 4 MiB | The logs held 46 MiB of a broker's heap at the end, and may hold half of what they could before. The brokers' files took 6.7 s in place of 6.1. [An earlier measurement](broker-throughput.md) suggests 3% for a saturated ledger | Yes, for the memory |
| Verifying a log segment as a stream; prefetching in the gateway's sweep | 32 MiB less garbage for each segment; the timers' time fell from 2.6 to 1.5 s, on different machines | Yes |
| `GOGC` of 20 in brokers, in place of 30 | By calculation, 160 MiB less for 0.3% of the CPU time. It came after the last run, and is in the runs of 60 s below | Yes |
| Profile-guided optimization | 74.0 s against 74.2 | No: it only lengthens the build |
| `GOGC` of 200 in a process that accepts | The gateways' collectors fell from 1.8 to 0.9 s of 72, for 170 MiB | No: memory is at its limit |
| Six threads in each generator, in place of two | First commitments did not get faster, in a run that other tenants disturbed | No |

## Where a first commitment's time goes

| Step, in ms | Median | p99 |
| --- | --- | --- |
| Three round trips | 120 | 120 |
| The wait for the gateway's poll | 20 | 40 |
| From the poll to the reply | 19 | 41 |
| Of that, a round with the slow lane's requests; one without | 7; 3 | 19; 13 |
| The load generator, as the remainder | 9 | |
| In all | 168 | 210 |

Every third round also carries the slow lane, and its joins wait for all of it. So shorter windows were tried, in one finale of 60 s each, alone on the 32 cores:

| | CPU, s | First commitment, p50 and p99 | Redemption, p99 | Memory, MiB |
| --- | --- | --- | --- | --- |
| **Windows of 40 ms** | 71.1 | 166, 211 | 193 | 3,416 |
| The same, with a shorter lead for searches | 73.7 | 166, 215 | 195 | 3,593 |
| That lead, and windows of 20 ms | 87.2 | 152, 193 | 188 | 3,629 |
| That lead, and the divided window of large clusters: 20 ms, with the slow lane in five phases | 84.5 | 150, **180** | 164 | 3,429 |

The last row reaches 180 ms, for 19% more CPU time. Its phases also spread the replies, so the generators lag less. A run is valid up to 250 ms and the key number is the CPU time, so small clusters
do not divide the window. Clusters with 48 or more gateway processes do, and there the further rounds are a small share.

## Churn

A second, undisturbed pair of `churn.json` gave 1.05 again, with 2,154 MiB against 2,434. No single cause explains the 4 s by which it exceeds 0.5.0's 89 s. Opening the seals takes about 2.2 s, which the simpler upgrade
repays. The tracker takes 0.8 s more, the growth of goroutine stacks in brokers 0.4, the gateway's reading of a frame's age 0.3, and the packed replies and short redemptions about 0.9. The stacks probably belong to the tracker's workers, which start anew for each packet.
The reserve is at its limit of eight pairs in this workload, so it opens as many chains as before.

## What remains

The profile is flat. Handshakes are at what `crypto/tls` allows, and the sends follow the number of frames, which is still 2.2 times the periodic ones. Nearly half are offers, answers and replacements.
The measured levers that are left add up to about 5%: a slow period of 160 ms (3%), the collector of accepting processes (1%) and two first offers (1%). Each costs latency, memory or possibly offload.
