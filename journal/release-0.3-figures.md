# The swarm and the ledger at release 0.3.0, against 0.2.0

## The swarm

These are runs of [`chunkpay sim`](../docs/benchmarks.md) at `--scale 0.001`, about 2,000 viewers, on a shared 32-core AMD EPYC virtual machine, one run each.
Figures in brackets are those of commit c3204ff. A viewer costs 0.5% of a core, and a shortage of CPU shows as rebuffering.

| Workload | Peer share | Upload bound | Uploads paid for | Frames per viewer-second | Pairs relayed |
| --- | --- | --- | --- | --- | --- |
| `finale.json` | 94.6% (94.6%) | 100% | 99.94% | 0.08 (0.15) | 43% |
| `thin-upload.json` | 48.1% (48.2%) | 49.3% | 99.96% | 0.17 (0.31) | 11% |
| `cheaters.json` | 90.9% (91.2%) | 100% | 99.43% | 0.20 (0.28) | 43% |
| `realistic.json`, 300 s, without linger | 51.9% (48.1%) | 55.6% | 99.94% | 0.10 (0.20) | 10% |

Start-up p95 was 0.3 s, and rebuffering at most 0.01%. In `realistic.json`, 31% of viewers upload, all of those [seed](../docs/seeding.md), and the flags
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
