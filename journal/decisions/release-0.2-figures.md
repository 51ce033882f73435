# The service's figures at release 0.2.0

These runs of commit c3204ff are the basis of the goals for 0.3.0. None had a violation. Runs marked † predate the gateways' load shedding, which acts only in overload.
The pair-lifetime sweep and the run of one hour have not been repeated since.

## One host

`chunkpay bench finale.json --scale S`, with the cluster and the generators on 32 cores, in runs that alternate with commit d3e0c4a.
At scale 0.02, the workload is shortened to 90 s.

| Scale | Version | Cores per million viewers | Worst p99 of first commitment, open and redemption | Gateway memory a viewer |
| --- | --- | --- | --- | --- |
| 0.1 | 0.2.0† | **8.1, 7.8, 7.8** | 143, 87, 85 ms | 8.0 KB |
| 0.1 | 0.2.0, one run on another host, where the generators also needed 45% more CPU time | 11.0 | 188, 129, 114 ms | 8.3 KB |
| 0.1, 90 s | 0.2.0, alternating with the † version, which gave 9.7, 7.9, 7.9 | 8.5, 7.7, 7.8 | 145, 85, 84 ms | |
| 0.1 | d3e0c4a | Did not reach second 0 in 330 s, three times | | |
| 0.02 | 0.2.0† | 10.0, 9.8, 9.8 | 130, 81, 79 ms | 8.1 KB |
| 0.02 | d3e0c4a | 70.0, 67.5, 66.6 | 62, 47, 31 ms | 42 KB |

The brokers have a fixed cost of about 0.2 cores under any load, which dominates at small scales.

### Pair lifetime

One run each at scale 0.01, on 8 cores of a busy host. All but `churn.json` are `finale.json` without events, for 60 s.

| Mean pair lifetime | 15 s | 30 s | 60 s | 120 s | 240 s | 480 s | `churn.json` | As the swarm behaves |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cores per million viewers | 36.7 | 27.0 | 23.4 | 17.6 | 16.5 | 16.1 | 29.1 | 19.2 |
| p99 of first commitment, ms | 262 | 141 | 172 | 133 | 133 | 131 | 141 | 137 |
| p99 of open, ms | 130 | 84 | 85 | 80 | 79 | 79 | 83 | 80 |

The first run had a generator lag of 197 ms, so it is not valid. The last column has the peering that `chunkpay sim` measures:
3 uploaders for 108 s, and a peer share of 94%.

### One hour

`finale.json` without events, at scale 0.01 on 4 cores†, with a spend window of 5 minutes, a redemption window of 10, epochs of 1, and
64 MiB of feed retention.

| Minute | 19 | 28 | 40 | 49 | 58 |
| --- | --- | --- | --- | --- | --- |
| Memory of the brokers, MiB | 881 | 869 | 866 | 959 | 959 |
| Memory of the gateways, MiB | 192 | 194 | 198 | 202 | 203 |
| Disk, MiB | 859 | 898 | 923 | 921 | 961 |
| Open chains | 256,000 | 295,000 | 341,000 | 374,000 | 389,000 |

The load itself grows: viewers from 20,000 to 23,700, and cheaters, who abandon chains up to their cap and never leave. In each 10 minutes,
the median second had a redemption p99 of 84 to 87 ms.

## Real machines

One run each, [from several hosts](../../docs/benchmarks.md#several-hosts). Each gateway has a host of 2 cores, and each generator host has 4. These hosts
carry their traffic through a user-space tunnel that costs several times as much as a gateway, so the goal of 64 provisioned
cores could not be tested.

| `finale.json` | Scale 0.1 | Scale 1† | Goal |
| --- | --- | --- | --- |
| Gateways, cores of each broker, generator hosts | 15, 4, 11 | 146, 8, 107 | |
| Peak viewers; accounts | 232,000; 2 million | 2,323,000; 20 million | 2.3 and 20 million |
| Payments a second, mean | 326,000 | 3.25 million | 3.2 million |
| **Cores per million viewers** | 10.6: gateways 7.3, brokers 3.3 | **9.6**: gateways 7.7, brokers 1.9 | 6 |
| First commitment, p50 and p99 | 125 ms, 252 ms | 158 ms, 672 ms | p99 250 ms |
| Open | 61 ms, 143 ms | 76 ms, 352 ms | p99 250 ms |
| Redemption | 60 ms, 125 ms | 73 ms, 328 ms | p99 250 ms |
| Age of unredeemed tokens, p99 | 51.4 s | 52.4 s | 60 s |
| Gateway memory a viewer | 7.6 KB | 7.6 KB | 16 KB |
| Memory of each broker | 1.0 GiB | 7.2 GiB | |
| Generator lag, p99 | 22 ms | 1.1 s | 50 ms |

Because of the latencies, neither is a valid key number. At full size, the service used at most 31.1 cores in any second, and most slow
seconds are those in which a million viewers leave.

In the other workloads, the generators lagged by 0.2 to 12 s at p99, and the latencies include that.

| Workload | Scale 0.1 | Scale 1† | Goal |
| --- | --- | --- | --- |
| `flash-failover.json` | First commitment p99 1.3 s; killing a broker held requests for 0.6 s | 3.2 s and 1.7 s | 2 s |
| `reconnect.json` | 99% returned within 11.4 s; the others had a p99 of 1.5 s meanwhile | Not run on this version | 15 s and 500 ms |
| `redemption-burst.json` | Redemption p99 0.37 s, and no backlog† | Collapsed, with 14.7 million redemptions left in wallets | 1 s and no backlog |

## Overload

The full-size burst needs more than the 200 MB/s that each broker's tunnel received, and without load shedding, retries kept those links full.
With it, the burst has run only at scale 0.1. There, each broker's link was capped at 64 Mbit/s, which also collapses a gateway
that does not shed load. The service acknowledged about 48,000 redemptions a second until none was left, with a p99 of 52 s.

`scripts/measure-congestion.sh` limits the network between viewers and gateways instead. With 4,000 packets a second and a queue of 4 s,
`redemption-burst.json` and `reconnect.json` at scale 0.004 both ended with nothing pending, and a redemption p99 of 43 and 64 s.
