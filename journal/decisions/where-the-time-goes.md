# Where the time goes at full size

## The question

On one machine with a limit on packets, the gateway hosts run out of packets before the ledger or the tracker is busy. That the full-size
runs were slow for the same reason is an inference, since none of them measured what each host computed, sent and waited for.
The speed work of 0.6.0 depends on it: if the hosts wait for each other, fewer packets will not help.

One machine cannot answer this. The generators of 2.3 million viewers need about 225 GB and 60 cores, and loopback has no packet path.
So the plan was one run on the fleet of the last full-size finale, which is the smallest on which one had nearly met its goals.

## Method

This is **one run** of release 0.5.0 (a9407ab8): `finale.json` at scale 1, with 2,322,748 viewers at the peak and 20 million accounts. The flags were
`--viewer-rtt 40ms --connect-delay 700ms --unreachable-pairs 0.2 --set-up-rate 9000 --generators 8`, with `GOGC=300` on the generators.
The fleet had 3 brokers of 8 cores, 24 gateway hosts of 3 and 34 generator hosts of 8. They were virtual AMD EPYC machines, whose traffic passes through a
single-threaded user-space tunnel on each host, with a least round trip of 2 ms.

Every host read `/proc/stat`, the times of its `chunkpay` and tunnel processes, `/proc/net/dev`, `/proc/net/snmp` and `/proc/diskstats` each second, and the service's
latency histograms every 5 s. Three generator hosts sent four ICMP echo requests a second to each service host. A phase ends on a generator host when the last request that was due in it has its reply.

The load is open-loop, so the job's length is fixed. Its limit is the end of each phase's schedule plus the least latency of one request:

- A redemption or an open needs one round trip of the viewer, three inside the fleet and one sync of the log, which is 40 + 3 × 2 + 1 = 47 ms.
- A first commitment needs four round trips of the viewer, and two more inside the fleet for the tracker and the ledger and one for the quorum: 4 × 42 + 3 × 2 + 1 = 175 ms. Three round trips would make it 133 ms.
- The hardware could have kept that schedule. A million exits of 16 packets each and the steady 0.25 packets per viewer-second are 41,000 packets a second on each gateway host, and the tunnels began to queue at about 70,000.

## The table

Times are seconds of the run. The shares are of all cores of a role, from the phase's start until the end of its schedule. "Network" is the tunnel and all other busy time
outside the service's processes, which is mostly the machines' virtual network. The service's own system calls count as computing. "Stolen" is time for which a virtual core waited for a real one.

| | Set-up | Steady state | Join wave | Exits |
| --- | --- | --- | --- | --- |
| Schedule | Pairing of 222 s, due by 0 | 0 to 30 | 30 to 90 | 140 to 170 |
| **Limit** | 0 | | **90.2** | **170.05** |
| Half of the generator hosts had finished | −6 | | 90.6 | **261** |
| 90% had finished | 36 | | 90.7 | 267 |
| The last had finished | 50 | | 90.8 | 270 |
| Long tail | 14 s | | 0.1 s | 3 s |
| First commitment, p50 and p99 (limit 175 ms) | | 221 and 520 ms | 252 and 827 ms | 455 ms and 33 s |
| Open (limit 47 ms) | | 125 and 287 ms | 135 and 459 ms | 422 ms and 59 s |
| Redemption (limit 47 ms) | | 123 and 266 ms | 131 and 365 ms | 340 ms and 60 s |
| Of that in the service, mean | | 77 ms | 81 ms | 771 ms |
| Of that in a broker's entry, mean | | 17 ms | 18 ms | 46 ms |
| Of that in the log's sync, mean | | 0.9 ms | 0.9 ms | 3.3 ms |
| ICMP round trip to a gateway host, p50 and p99 | | 7 and 51 ms | 9 and 81 ms | 21 ms and 7.1 s |
| Gateway hosts: computing | 9% | 11% | 22% | 21% |
| Gateway hosts: network | 28% | 26% | 34% | 42% |
| Gateway hosts: disk | 0% | 0% | 0% | 0% |
| Gateway hosts: stolen | 14% | 14% | 14% | 15% |
| Gateway hosts: idle | 49% | 49% | 31% | 22% |
| Packets a second on a gateway host, both directions | 22,000 | 19,000 | 33,000 | 63,000 |
| Brokers: computing | 13% | 15% | 18% | 25% |
| Brokers: network | 11% | 11% | 14% | 9% |
| Brokers: disk | 1% | 1% | 1% | 1% |
| Brokers: stolen | 6% | 4% | 7% | 31% |
| Brokers: idle | 68% | 68% | 59% | 33% |
| Why the last were last | Six hosts paired slowly, for a reason that was not traced | Waiting for batch windows | Nothing: no tail | A slower broker, and then a collapse that all hosts shared |

Six generator hosts ended their set-up 30 to 50 s late. They were those with the highest indexes, and three of them had little steal time, so they probably had more work. Their lateness is left out of the
viewers' latencies of the steady state, which are of the other 28 hosts from second 5, and of the join wave, which are from second 40. From second 140 to 225, when the late exits were
being answered, the gateway hosts were 18% computing, 38% in the network, 13% stolen and 31% idle.

The whole run used 8.27 cores per million viewers, where the roofline of the design is about 3. It is **not valid**: the p99 values were 28, 51 and 55 s, and the generators' lag was 61 ms. It carried 99.4% of the
payments and 95.8% of the pairs. It had no violation, and left 21 redemptions pending.

## How the exits collapsed

From second 95, broker 3 lost 2 to 5 of its 8 cores to other tenants.

| Second | Broker 3: cores stolen; mean entry | The other brokers' mean entry | Packets; retransmissions a second on a gateway host | Median ICMP round trip | Redemptions, p50 and p90 |
| --- | --- | --- | --- | --- | --- |
| 135 | 4.0; 56 ms | 30 ms | 24,000; 29 | 6 ms | 160 and 270 ms |
| 140, the exits begin | 3.0; 39 ms | 28 ms | 37,000; 178 | 8 ms | 162 and 274 ms |
| 145 | 4.7; **223 ms** | 34 ms | 39,000; 124 | 11 ms | 193 ms and **53 s** |
| 150 | 4.5; 187 ms | 28 ms | **57,000**; 463 | 13 ms | 199 ms and 52 s |
| 155 | 5.0; 176 ms | 35 ms | 70,000; **2,900** | 23 ms | 303 ms and 49 s |
| 160 | 4.9; 386 ms | 27 ms | 85,000; 9,300 | **501 ms** | 2.9 and 44 s |
| 170, the exits end | 5.3; 431 ms | 21 ms | 101,000; 15,000 | 3.8 s | 4.9 and 33 s |
| 185 | 5.1; 138 ms | 19 ms | 52,000; 595 | | |

The order matters. The exits' own packets fitted, as calculated. The slow broker's shards fell behind first, while the network was still healthy. Packets then rose by half although the rate of exits was constant,
which is probably the retries of refused requests; frames were not counted by cause. Only then did the tunnels queue, on 23 of the 24 hosts by second 168, and TCP's retransmissions made it worse.
Broker 3 kept its shards until second 200, when its disk looked hung, and took them back 27 s later.

## What follows for the speed work

The inference was half right. Packets are what turned one slow broker into a collapse of every shard, but they were not the first thing to run out.

1. **The tail is a matter of coordination.** The other two brokers were about 43% idle while a third of the shards waited for a minute. A broker that is short of CPU must hand its shards over within seconds,
   and a refusal must not cost a frame. This comes before any saving of CPU time.
2. **The gateway hosts are busy with packets, not with the service.** The network took one and a half to three times the gateways' own CPU time in every phase. So a packet that is saved is worth more than a faster handler.
3. **The typical request mostly waits.** Of a steady redemption's 123 ms, about 47 are round trips, and 60 are spent in the service outside the broker's entry, where the gateways' tick and the batch windows are. The sync takes 1.
   That is 2.6 times the limit. It is the price of batching, and nobody waits for a redemption. A first commitment is within 1.3 to 1.4 times its limit at the median, but 3 to 5 times at the p99.
4. **The disks are no limit,** at 1% of the brokers' time.

A later run should give set-up 9 minutes, since funding took 166 s and connecting up to 72 s.
