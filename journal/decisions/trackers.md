# Any viewer on any gateway

Replaced by [the tracker's workers](tracker-workers.md) and [split swarms](split-swarms.md), for the move within one second and for one tracker for each title.

## Problem

A swarm lived inside one gateway. Each of 146 processes needed a public address, operators set title widths by hand, a load balancer silently split
swarms, a restart lost them, and a change of title cost a TLS connection.

## Where the trackers run

| Option | Outcome |
| --- | --- |
| Redirect a viewer to its title's gateway | Not built. It costs a second handshake, which is the most expensive part of a join, and still needs public addresses and widths |
| Separate tracker processes | Prototype in `experiments/trackerprocess` |
| A tracker in each broker, on the connection that carries the ledger's batches | Kept |

Both ran side by side, three times, on a loaded machine: `bench` at scale 0.007 with 2 gateways, on a finale shortened to 50 s. The figures are CPU seconds.

| | Gateways | Brokers | Trackers | Total |
| --- | --- | --- | --- | --- |
| In the brokers | 3.4, 3.5, 3.6 | 7.3, 7.6, 8.1 | | 10.7, 11.1, 11.7 |
| Separate | 3.6, 3.7, 3.8 | 6.3, 6.6, 7.1 | 1.3, 1.5, 1.3 | 11.2, 11.8, 12.2 |

The difference, about 5%, is smaller than expected, and the p99 of a first commitment was 7 to 11 ms lower with separate processes. What decided was
operation: there is no new role, port, certificate or list of addresses, and a gateway registers by connecting. That pairing stops when all brokers
are down costs nothing, since no new pair could be funded then.

## Design

**Titles** go to trackers by rendezvous hashing over the brokers that a gateway reaches, so there is nothing to agree on. Gateways keep each viewer's last
announcement, and repeat it over one second when that set changes. At once, the largest title would send 45 MB to a broker in the middle of a failover.
An idle gateway must notice a silent broker too, or its viewers stay on a tracker that the others have left; hence a heartbeat.

**Signals** were first meant to go through the title's tracker, which knows both viewers. At 30,000 joins a second that is 180 MB/s through one broker, and a
release to a viewer that has changed title has no route. So a peer ID now contains 22 random bits that name its gateway, any broker can relay, and the receiver's
gateway checks the title. The sender's account selects the broker, which spreads the bytes and makes the limit on offers hold across all gateways. A broker
that sees two gateways with the same bits has the later one draw again.

One account can now connect to every gateway, so a tracker lists at most 16 of its uploaders.

## Measurements

`go test ./test/trackerload -run - -bench . -benchtime 1x` has 146 routers announce 500,000 viewers of one title to real brokers. For 15 s they then make
30,057 joins a second, each with a search, 3 offers and 3 answers of 1 KB. In one run at a load average of 25, every search had enough holders and every signal
arrived. The title's broker used 1.6 cores and 217 MiB, and each other broker 0.2 cores. A search, sent at once, took 1.6 ms at the median and 24 ms at the p99.

`go test ./test/gatewayload -run - -bench Recovery -benchtime 1x` measures the time until searches again return 12 of 600 uploaders, which are on another gateway. In one run:

| Fault | Time |
| --- | --- |
| A broker is killed | 0.2 s |
| A broker stops answering | 1.7 s |
| A broker returns | no gap at a resolution of 0.1 s |
| The uploaders' gateway is killed and restarted | 0.3 s |

At first, a joiner's search left at once and the gateway polled for its reply. With a 40 ms round trip, a first commitment then took 225 ms at the median and
352 ms at the p99 (scale 0.007, load average 41), and the immediate hop cost about 570 µs a join. The first open now travels with the search.

## When a broker loses power

At full size, a power loss stalled opens for 1.2 s and first commitments for 3.3 s. The restart then gave first commitments a p99 of 1.8 s for 2 s. The delays, read from the code:

| Cause | Change |
| --- | --- |
| The first campaign came after 600 ms: 500 ms of silence, and 100 ms for the rank of the lost leader itself | 400 ms, and no wait for that rank |
| Batches in flight waited up to 250 ms more, for a ping and a sweep | They end with the new leader's claim |
| A silent tracker was dropped after 4 heartbeats, 1.2 to 1.6 s | It is dropped with that claim too. A shorter timeout was not built: one slow connection would move a gateway's titles away from all other gateways' |
| The search was refused, its first open was lost, and the next tracker was still empty, so the viewer searched again after 1 s | The gateway repeats the search with its open, for up to 300 ms, and moves 4 uploaders of each title first |
| A restarted broker offered its tracker while loading used all its cores | It offers it once it has caught up, or leads a shard |

The changes were measured only together. At scale 0.1 on real machines, with the host also cut off so that no reset arrived, the slowest first commitment took 892 ms and the slowest open 880 ms.
[Full-size runs](full-size-runs.md) has the rest.
