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

## The final comparison

Commits a9407ab8 (0.5.0) and c631d40a (0.6.0) ran alternately, alone on a virtual EPYC with 32 cores and without a profiler. The command was
`chunkpay bench finale.json --scale 0.1 --viewer-rtt 40ms --connect-delay 700ms --unreachable-pairs 0.2`. The columns are all six runs in their order, and none had a violation.

| | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Valid | No | Yes | No | Yes | No | Yes |
| Cores per million viewers | 6.32 | 6.17 | 5.62 | 5.98 | 5.50 | 5.67 |
| CPU time of the service; of its gateways, s | 236; 156 | 230; 151 | 210; 140 | 223; 146 | 205; 138 | 212; 138 |
| First commitment: p50, p99 and maximum, ms | 233, 291, 410 | 168, 211, 474 | 229, 279, 370 | 168, 209, 747 | 229, 270, 397 | 166, 207, 768 |
| Open and redemption, p99, ms | 246, 190 | 193, 195 | 242, 188 | 193, 195 | 242, 186 | 190, 193 |
| Slowest honest request, ms | 810 | 843 | 786 | 856 | 877 | 767 |
| Slowest open of any viewer, s | 20.6 | 34.4 | 22.5 | 28.3 | 25.0 | 29.3 |
| Balance and replacement, p99, ms | 180, 2,294 | 195, 2,392 | 176, 2,294 | 193, 2,392 | 176, 2,294 | 190, 2,392 |
| Payments and pairs carried, % | 99.71, 99.46 | 99.70, 99.44 | 99.71, 99.46 | 99.70, 99.45 | 99.71, 99.46 | 99.70, 99.45 |
| Chains, in millions | 3.71 | 3.31 | 3.76 | 3.31 | 3.76 | 3.31 |
| Inbound packets for each viewer-second | 0.133 | 0.118 | 0.135 | 0.118 | 0.135 | 0.118 |
| The same in both directions | | 0.207 | | 0.207 | | 0.206 |
| Memory of the service; of its gateways, MiB | 4,201; 2,203 | 3,953; 2,396 | 4,109; 2,206 | 4,112; 2,404 | 4,100; 2,217 | 3,973; 2,406 |
| Generator lag, p99, ms | 9.3 | 8.8 | 7.6 | 8.6 | 7.2 | 7.8 |
| Time that the virtual CPUs waited for the host, s | 344 | 57 | 4 | 6 | 11 | 2 |

The ratios of the pairs are 0.98, 1.06 and 1.03, and that of the medians is 1.06. The only pair that favours 0.6.0 is the one that other tenants disturbed, so **these runs do not confirm the gain in CPU time
that the single profiled runs above suggest.** The goals of 0.85, of 180 ms and of 0.20 packets are missed. The comparison with the first working version, d3e0c4a, has not been run.

## The earlier comparison of 0.5.0 with 0.4.0

`chunkpay bench finale.json --scale 0.1` and `chunkpay bench ledger` at commits e299699a and a4d8425, on 32 cores, in three runs of each, alternately.

| | 0.5.0 | 0.4.0 |
| --- | --- | --- |
| Cores per million viewers | 5.99, 6.57, 5.78 | 5.72, 5.30, 5.47 |
| Packets per viewer-second | 0.135, 0.135, 0.135 | 0.127, 0.129, 0.128 |
| p99 of first commitment, ms | **274, 295, 270** | 225, 215, 217 |
| p99 of open, ms | 244, 248, 244 | 197, 195, 195 |
| p99 of redemption, ms | 195, 229, 186 | 188, 184, 184 |
| Slowest honest open or redemption, ms | 887, **1,091**, 675 | 721, 376, 566 |
| Memory of the service, MiB | 3,923, 3,889, 3,881 | 3,785, 3,763, 3,728 |
| Ledger alone, million operations a second | 2.11, 1.63, 1.64 | 2.74, 2.01, 1.77 |

No run of 0.5.0 is within 250 ms, so none is a valid key number. That fits the round trip which a login takes since its token is in no header. The cause of the slowest requests was not traced.
The ledger was slower in each pair, by 7 to 23%, but the runs of 0.4.0 differ by more than that, so these figures neither show nor exclude a cost. Its cause was not traced either.

## What remains

The profile is flat. Handshakes are at what `crypto/tls` allows, and the sends follow the number of frames, which is still 2.2 times the periodic ones. Nearly half are offers, answers and replacements.
The measured levers that are left add up to about 5%: a slow period of 160 ms (3%), the collector of accepting processes (1%) and two first offers (1%). Each costs latency, memory or possibly offload.
