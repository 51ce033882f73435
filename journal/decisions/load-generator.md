# The load generator

**Problem.** `bench` must stand in for 2.3 million viewers, each with the shipped client and its own TLS connection, on about 200 cores of 4 GiB.
It must not flatter the service by doing less than real viewers, and it must not blame the service for its own delays.

Unless stated, figures are from a 32-core virtual machine that other work kept at a load average of 40 to 160. They are inflated, and only their ratios mean much.

## Where pairs meet

Tokens may not pass through a gateway, and a hot title has more viewers than a process has sockets.

| option | verdict |
| --- | --- |
| Sockets between generators | Not built. 3.2 million payments a second would cross hosts, and so would the records needed to check a chain against both of its ends. |
| Every title split over all generators | Not built. At 200 generators, the median title (about 40 viewers) would leave most viewers alone. |
| **Whole titles packed into parts; only large ones split into cells** | Chosen. Both ends of each chain are in one process, so the check needs no communication, and reports merge by addition. |

Every generator builds the whole schedule from the seed and keeps its part, so hosts share only a start time. At full size that took 6.0 s and allocated 2.1 GB; sizing the slices first cut it to 0.74 GB.

Cells alone were not enough. Hashing cells of about 2,700 viewers onto 160 gateways gives a standard deviation near 5,000 around a mean of 14,400 (calculated, not run), so about one gateway in six would pass its 19,000 sockets.
A joiner that a full gateway refuses may land where its title has nobody, and waits for a commitment that has no payee. The generators therefore widen large titles in the directory, until the capacity is three standard deviations above the mean.

## Driving the viewers

**First design: a timer for each viewer and a mutex for each swarm.** It passed at 2,000 viewers. On `finale.json` at scale 0.01, the generator with the 7,000-viewer swarm fell behind during the leave event (18,298 viewers still connected at second 170, for 13,000 scheduled) and never caught up.
It used 473 s of CPU in 270 s. Thousands of timer goroutines queued on one mutex, whose hand-over needs a thread wake-up each time; late answers then timed out and were offered again.
On quiet machines the same design gave a first-commitment p50 of 0.56 to 1 s, which was first read as a fault of the service.

**Second: one goroutine with a timing wheel,** which polls a queue of events every 5 ms. With the three changes below, 16,400 viewers in two generators had a first-commitment p99 of 96 ms and a lag p99 of 21 ms. The changes were made together, so only the profile tells their shares:

| change | share of the first design's profile |
| --- | --- |
| The client no longer walks all its chains for each token | about 10% (`schedule` and `Reserve`) |
| No background wallet saves for viewers that the schedule never restarts | 4%, plus a timer and a goroutine for each save |
| Random loopback source addresses | 3%: `connect` took 3.5 ms once one source had over half the ephemeral ports to one gateway |

One loop still saturated at 10,000 viewers while it got less than a core (lag p99 4.8 and 9.3 s), so the swarms were divided by title among several loops.
What remains is flat and mostly cache misses: each payment touches two clients that nothing has touched for half a second.

**Rejected: paying four chunks at a time to one uploader.** It would amortize those misses, but a chain's oldest unredeemed token would be younger, so the service would get fewer redemptions.

## Wrong guesses

- A lag of one second in second 0 looked like the start of the profiler. It was the loop's backlog from pairing. Set-up now waits for the loop to catch up.
- Nonpayers that first earn a larger window made 0 attempts in a 90 s run: spread over six uploaders, they needed two minutes to earn it. They now take every chunk from one uploader.
- `first_commitment` had outliers of 17 s without any fault. It also counted returning viewers, which can wait for their own escrow, and now counts only new ones.

## What is asked of the service

The design's estimate is 50,000 new pairs a second for a million viewers (6 uploaders, 120 s). `bench` forms about 60,000, because a pair also ends when either end exits, and each replacement viewer forms six.
Stretching the lifetime to compensate would lower the key number without any change to the service, so it was not done.

Pairs due are counted by a Poisson process that does not wait for the service. Counting a pair as due only when a slot was free again would have made `pair_fraction` 1 for a service of any speed.

## Checking accounts

The ledger's own audit proves only that its counters add up. The generators' record is independent: it knows the highest token that each payer revealed and the highest that the ledger acknowledged, and the final balance must lie between the two.
They differ only where a crash lost a reply. An `already_final` answer to a payee is taken as an acknowledgement, so that if the token was not in fact credited, the account shows as `lost`.

### Planted bugs

Each bug was compiled in with `go build -overlay`, and run for 17 s with 200 viewers and the cheaters of `cheaters.json`. The unchanged binary had no violation.

| bug | violations | cheater's gain |
| --- | --- | --- |
| the high-water mark rises only when final | `double_credited` 23, `unbalanced` 1 | replay 4,140 |
| tokens are not hashed | `double_credited` 10 | phantom upload 114,300 |
| tags are not compared | `lost` 3, `double_credited` 14, `unbalanced` 5 | phantom upload 118,450 |
| one chain in 50 is acknowledged without credit | `lost` 50, `unbalanced` 1 | |
| refunds are doubled | `unbalanced` 253 | |
| escrow is not debited | `unbalanced` 253 | |
| an uploader accepts a commitment twice | `double_credited` 13 | replay 1,300 |
| promo earns cash | **none at first**; then `unbalanced` 50 | |

The last one escaped because totals and the ledger's audit still balanced, and the ring's unspent allowance kept `max_ring_gain` negative. Every account's cash is now bounded by its earnings from chains that promo did not fund.

## Lag at a tenth of full size

On separate machines, with 11,600 viewers and 2 cores for each generator, the generators used 80 cores for a million viewers, and lag p99 was 2.7 s. The timeline showed two causes: isolated stalls of 1 to 2 s in one generator at a time, and up to 7 s throughout the leave event, which doubles the rate of new pairs.

Each step was run on the shared machine: 11,600 viewers, 2 threads, 40 s, with 30% leaving in the last 20 s. The first two rows ran side by side; single runs, so indicative only.

| step | CPU | lag p99 |
| --- | --- | --- |
| one loop for two threads, `GOGC=200` | 42.8 s | 1,491 ms |
| at least four loops, balanced by audience, and huge pages | 37.4 s | 524 ms |
| a collection just before second 0, and a heap of up to 7 times the live size | 39.4 s | 34 ms |

Huge pages alone, side by side at 10,000 viewers, cut CPU from 40.8 s to 33.5 s. The hint was the profile: one load in `Chain.Token` cost 0.9 µs, too much for a cache miss without a nested page walk.
Signature checks (8%) were suspected and left on the loops.
