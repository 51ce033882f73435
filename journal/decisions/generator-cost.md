# Halving the load generator

**Problem.** The generators of `bench` needed about 55 cores for a million viewers, nearly ten times the service. Their heap grew as far as the host allowed, from
90 to 250 GB for a million. Set-up took up to 238 s at full size.

All figures are from three shared cores of a virtual AMD EPYC, which also ran the service. Cores and peak GB are for a million viewers.

## Result

`finale.json --scale 0.01`, in runs that alternate between the versions:

| | 5fc43d5 | c3204ff | Ratio |
| --- | --- | --- | --- |
| Cores | 24.3, 25.9, 31.4 | 51.8, 59.4, 63.6 | 0.47, 0.44, 0.49 |
| GB | 97, 98, 97 | 245, 260, 246 | 0.38 to 0.40 |

A fourth pair, with 27.5 and 53.9 cores, is left out because another load ran on the same cores. The version before this work, e17ee63, took 52.1 cores and 210 GB.

**Memory halves only against a heap that had room.** With `GOGC=100`, the least that c3204ff chooses, it took 85 GB and 63 cores at scale 0.005. Beside it, the new generator
with `GOGC=25` took 64 GB and 38 cores. Half of 90 GB was not reached, since a viewer's live state is still 40 to 48 KB. About 18 KB are its 11 pairs, half of them standby,
9 KB are `crypto/tls`, 4 KB the reader's stack, and 2 to 5 KB the record of its chains.

The service receives the same load:

| | e17ee63 | 5fc43d5, three runs |
| --- | --- | --- |
| Frames per viewer-second | 0.0408 | 0.0405 to 0.0408 |
| Chains opened | 384,684 | 381,762 to 385,374 |
| Payments | 5,866,766 | 5,866,813 to 5,866,849 |
| Redemptions | 847,121 | 842,770 to 846,801 |
| Signals | 46,455 | 46,380 to 46,481 |
| Refused opens | 3,010 | 3,468 to 3,598 |

The refusals probably rose because fewer low balances run out during a shorter set-up.

## The roofline

A viewer-second has 0.1 chains of 256 hashes, 1.6 payments, 0.025 signatures, 0.0016 handshakes and 0.04 frames. At their unit costs, that is an estimated 5 µs, or
5 cores. Most of the other 47 were repeated cryptography and cache misses, which the profile puts near 250 ns each on this host. A payment took 9 µs.

## Each change

Each row is one run of a 60 s finale at scale 0.005, side by side with the version before it. Differences under 3% are noise.

| Change | Cores before, after |
| --- | --- |
| A process checks the signature of a batch once, and still checks each Merkle proof | 50.6, 40.5 |
| Chains are hashed in pairs with the SHA extensions; a token costs 5 hashes in place of 16 | 40.5, 38.1 |
| The first claim is inline, a pair's end reads no other claims, and a timer is replaced in place of `Reset`, after which the runtime scanned all timers | 36.2, 31.0 |
| The payments of a step are prefetched in passes, and a pair keeps its chain's record | 31.0, 24.8 |
| The chains' records have no pointers | 27.1, 26.4 |
| That, with fewer allocations, a reader's stack of 4 KB in place of 8, and expired candidates freed; not measured apart. Memory fell from 82 to 70 GB | 37.0, 31.9 |
| A reply cancels the wake-up for its timeout | 31.9, 31.2 |

The profile supports only 12% of the first row's 20%. At full size a generator gets only one open's chains from a batch, which costs an estimated core more.

A small heap gives some of this back. A collection costs 50 µs for each viewer, and a viewer allocates over 1 KB a second. On the full finale, `GOGC=50` took 31.7 cores and 79 GB,
and `GOGC=100`, with three of the small changes, 26.3 and 97. The default is 100, because hosts have 4 GiB for each core and so run out of both together.

The remaining profile is flat: 20% wakes threads, 17% is payments, 15% builds and sends frames, 13% allocates and collects, and 5% dials.

## Not kept

- A timer slack of 1 ms saved 3%, but would add to each simulated round trip.
- Steps of 10 ms in place of 5 saved 2 to 4%, but the first commitments' p99 rose from 117 to 126 and 135 ms.
- Prefetching all claims before a frame, and a pair before its end, gained nothing: 27.0 against 26.4.
- Rounding the clients' timers to a common grid was not tried, since it would batch the gateways' work too.

## Set-up

At full size, funding took 22 s, connecting 26 s, pairing 80 s or more, and the warm-up 55 s. The warm-up now begins with pairing, so set-up at scale 0.01 takes 66 to 69 s in place
of 80. The projection for full size is 105 to 150 s. Opens had their usual latency during that pairing, so the limit on pending pairs was doubled too; its own gain was not measured.
The period of 55 s remains, because the first frames of the run must carry a whole period's redemptions.

Two designs sent those redemptions in waves, although their totals over 180 s were within 3%. Only the timeline showed it.

- Setting a viewer's phase 5 s after it paired failed, because each later offer to it restarted its period. Consecutive 15 s had 105,000, 22,000, 36,000 and 88,000 redemptions.
- Phases in order of login doubled the first 5 s, because the first viewers have the highest Zipf ranks.

Each viewer now gets a random phase, sends at that phase during set-up, and gets it again when pairing ends. The same intervals have 54,000, 50,000, 53,000 and 57,000.

## Slow joiners in second 0

A forced collection began 8 s before second 0, and the schedule waited for it. The lag of 7 generator hosts in 80, 0.7 to 3.6 s in second 0, implies that it took up to 11.6 s on their heaps.
With a small heap it has no use, and was removed. The first guess, that no initial viewer holds the start of a title after a long set-up, was not pursued.
