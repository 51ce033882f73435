# The swarm, the ledger and the service at release 0.3.0, against 0.2.0

## The swarm

These are runs of [`chunkpay sim`](../../docs/benchmarks.md) at `--scale 0.001`, about 2,000 viewers, on a shared 32-core AMD EPYC virtual machine, one run each.
Figures in brackets are those of commit c3204ff. A viewer costs 0.5% of a core, and a shortage of CPU shows as rebuffering.

| Workload | Peer share | Upload bound | Uploads paid for | Frames per viewer-second | Pairs relayed |
| --- | --- | --- | --- | --- | --- |
| `finale.json` | 94.6% (94.6%) | 100% | 99.94% | 0.08 (0.15) | 43% |
| `thin-upload.json` | 48.1% (48.2%) | 49.3% | 99.96% | 0.17 (0.31) | 11% |
| `cheaters.json` | 90.9% (91.2%) | 100% | 99.43% | 0.20 (0.28) | 43% |
| `realistic.json`, 300 s, without linger | 51.9% (48.1%) | 55.6% | 99.94% | 0.10 (0.20) | 10% |

Start-up p95 was 0.3 s, and rebuffering at most 0.01%. In `realistic.json`, 31% of viewers upload, all of those [seed](../../docs/seeding.md), and the flags
were `--unreachable-pairs 0.2 --connect-delay 700ms`. With linger, its offload over 840 s, net of seeding and waste, was 56.3%, 55.1% and 58.5%. The whole
1,200 s gave 55.1%, 55.8% and 55.0%, on a host so short of CPU that start-up p95 reached 2.3 s and rebuffering 1.5%. `sim` takes each
uploader's spare rate as given, whereas a real link yields 77 to 87% of its capacity. With the same peering, `bench` counts only 0.042 frames for the finale, so its
cost is a lower bound. [Another entry](directed-seeding.md) has each lever's gain and other audiences.

## The ledger

These are nine runs of 15 s, each after one of release 0.2.0, on a 32-core virtual AMD EPYC without AVX-512 that also ran the generator.
None had a violation. [Another entry](ledger-comparison.md) has every run.

| | Million operations a second (median) | p99 | For each core-second (median) | Memory of the brokers |
| --- | --- | --- | --- | --- |
| 0.3.0 | 1.93 to 2.59 (2.15) | 89 to 190 ms | 213,000 to 238,000 (224,000) | 3.2 to 3.3 GiB |
| 0.2.0 | 1.91 to 2.74 (2.32) | 64 to 150 ms | 202,000 to 230,000 (218,000) | 3.2 to 3.4 GiB |

The brokers wrote about 1 GB a second to one disk, and the total rate varied with its latency. On a host with AVX-512, three pairs gave 288,000 to 305,000
for each core-second, against 304,000 to 319,000.

`scripts/measure-overload.sh ./chunkpay 8` pins three brokers to one core. In one run of 0.2.0 at three times their capacity, they completed 92% of
that capacity, and refused the rest with a retry time.

## The service

The driver of that release skipped the directory, and ran each gateway process on its own port.

### One host

`chunkpay bench finale.json --scale 0.1`, with the cluster and the generators on 32 cores, in three runs of each version, alternately.

| | Current | 0.2.0 |
| --- | --- | --- |
| **Cores per million viewers** | **6.22, 5.90, 6.68** | 9.15, 7.99, 9.24 |
| p99 of first commitment, ms | 111, 111, 128 | 162, 135, 918 |
| p99 of open, ms | 79, 79, 89 | 96, 84, 467 |
| p99 of redemption, ms | 84, 84, 93 | 93, 82, 438 |
| p99 of replacement, ms | 221, 221, 227 | |
| Seconds with any p99 above 250 ms | 0, 1, 12 | 6, 1, 25 |
| Slowest open | 17 to 28 s | 0.2 to 5.6 s |
| Memory of the service | 3.9 GiB | 3.0 to 3.1 GiB |

The ratios are 0.68, 0.74 and 0.72. The third pair competed with other tenants for CPU time, and its run of 0.2.0 is not valid, because the generators lagged.
In a smaller run, the only slow open was a cheater's, at its limit on chains.

With `--viewer-rtt 40ms --connect-delay 700ms --unreachable-pairs 0.2`, the cost is 6.7 to 6.8, and the p99 of a first commitment 246, 244 and 256 ms.
Against a goal of 0.6, `churn.json` costs 0.54 to 0.56 of 0.2.0, whose generators lagged there, and `redemption-burst.json` 0.65 to 0.69.

The brokers have a fixed cost under any load, which dominates at small scales.

### Real machines

These are single runs at full size, from several hosts, with `--viewer-rtt 40ms` and at least 20 million accounts. The service has 136 cores:
three brokers with 8 each, and 28 gateway hosts with 4. The finale includes both power losses below.

| Workload | p99 of first commitment, open and redemption | Goal |
| --- | --- | --- |
| `finale.json` | 320, 160 and 176 ms | 250 ms |
| `flash-failover.json` | 647, 500 and 344 ms | 1 s |
| `redemption-burst.json` | 340, 197 and 315 ms | 1 s |

The finale used **6.2 cores per million viewers**, which is not a valid key number, because first commitments miss their limit. On the goal of 64 cores, the test network
saturated during set-up.

![p99 latency in each second of the full-size finale](finale-latency-0.3.svg)

| Fault | Effect | Goal |
| --- | --- | --- |
| A broker loses power | Opens and redemptions take at most 1.0 s, and first commitments 1.1 s | 1 s |
| A gateway host loses power | Its viewers return within 13.9 s, but idle browsers would not. The others' p99 is 178 ms | 15 s; 500 ms |
| A million viewers reconnect | 99.7% return within 15 s, and the others' p99 is 291 ms. The run is not valid, since generators lagged while disconnecting | The same |
| A broker returns with an empty or old disk, at scale 0.1 | The worst second's p99 is 434 ms, and 664 ms when it is killed | 500 ms |

### Overload

The burst reached 2.2 million redemptions a second and left no backlog. Beyond their capacity, gateways and brokers shed load, and refused tokens wait
in wallets. On 104 cores with one slow broker host, the burst's p99 was 14 s. A saturated network in front of the gateways can stay so for minutes, and the
TCP keep-alive of native clients adds to its load.
The journal has every run.

### Where the time goes

A million viewers cause about 45,000 frames a second in each direction, and 1,600 joins. Joins are about 40% of a gateway's time, half of that in public-key cryptography,
and sends are a fifth. A broker spends a third on the ledger's work, and half on its links and the scheduler. The work that the protocol requires is about 45% of the total.
The journal has the profile and each attempt.

### Sizing

These follow from the finale on 136 cores. Its hosts carry their traffic through a user-space tunnel, which the second column includes with the kernel.

| For each million viewers | Mean | Busiest second |
| --- | --- | --- |
| Gateway cores | 4.3 | 22 |
| Broker cores | 1.9 | 6 |
| Packets that gateways receive each second | 220,000 | 250,000 |
| Gateway memory, without the kernel's sockets | 14 GiB | |
| Gateway processes, at 20,000 open files each | 63 | |

Choose the shard count at `init`, with several shards for each broker that you may ever run. With 2.3 million viewers on three brokers, give each 16 GiB and more than 2 Gbit/s.
