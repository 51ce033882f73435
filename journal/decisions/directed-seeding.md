# Directed seeding

## Problem

In `realistic.json`, peers served 47.6% of a bound of 55.5%. The missing capacity idled in small swarms, while the largest lacked supply.

## Design

- **A served title is a second `Peer` with its own connection.** One `Peer` for several titles would save those connections, but tickets,
  announcements and pairs all name one title. The cost is 0.10 connections per viewer, of which 0.035 are lingering devices.
- **Demand is what viewers already report** as origin bytes, averaged by position. Counting viewers instead cannot tell a supplied range from
  a starved one. An assignment is subtracted from that average, so a seeder that never comes is forgotten without any timer.
- **The bound on false demand is in the device.** The tracker's limits raise an attacker's cost, but only the device knows what a range returned.
- **Premieres are a file on the origin.** Trackers keep nothing on disk, so a directive would have needed a lease and an operator's credential.
- **One announced range.** A peer that is not playing announces its ranges in turn while idle. A playing one announces only its current range.

## Each lever

`sim realistic.json --scale 0.001 --unreachable-pairs 0.2 --connect-delay 700ms`, cut to 330 s, seed 1, one run each, on an otherwise idle 32-core
machine with two to four runs at once. Runs of nearly equal code differed by up to 0.8 points.

| | Peer share | Offload | Frames per viewer-second | Service CPU |
| --- | --- | --- | --- | --- |
| c3204ff, without linger | 47.8% | not reported | 0.196 | 53.7 s |
| Neither lever | 47.6% | 47.5% | 0.105, with 7% of pairs relayed | 45.8 s |
| Serving after playback | 52.9% | 52.8% | 0.104 | 46.2 s |
| And seeding | 57.3% | 55.4% | 0.117 | 49.5 s |

Seeding without linger was not run. Ranges of at least 256 chunks in place of 128 gave 55.6% against 55.4%, which is within the noise. A short
run charges all of a range's bytes against a part of its return, which grew from 2.7 times at 330 s to 5.4 to 6.3 times at 840 s. Over 840 s,
seeds 1 to 3 gave 56.3%, 55.1% and 58.5%, with no downward drift. The workload's full 1,200 s was not run.

Seed 3 ended with one `unbalanced` account, as did three in an overloaded run of `short-restless.json`: the ledger had refunded a chain that the
driver's record still held open. Payouts were exact. Those runs predate commit 42d87e4, which lets the record
account for a cancellation whose reply was lost; they were not repeated with it.

## Audiences that were not tuned on

One run of 600 s and 1,000 viewers each, on a machine with a load average of 40 to 60.

| `experiments/swarm/` | Peer share | Bound | Offload | Return of seeded bytes | Rebuffering |
| --- | --- | --- | --- | --- | --- |
| `long-flat.json` | 40.8% | 57.1% | 37.4% | 1.5 | 0.00% |
| `short-restless.json` | 63.7% | 86.5% | 61.4% | 2.6 | 0.13% |

With long films in a flat catalogue, ranges returned far less than the four times that the tracker expects, within the run. Neither audience
was run without seeding.

## The finale

With seed 2, seeding changed the peer share from 94.7% to 94.8%, the offload from 95.5% to 95.2%, the service's CPU from 46.2 s to 47.0 s, and
added 0.004 connections per viewer. Where upload is plentiful, ranges do not repay themselves (0.9 times). Ignoring the origin bytes of
start-ups, and a longer test of idleness during playback, cut the seeded bytes of seed 1 from 3.5 to 2.6 GB.

Frames were 0.12 per viewer-second, against 0.042 in `bench` with the same peering. A count by cause at scale 0.00025 gave 0.035 for opens
and redemptions, 0.026 for announcements of spare upload, 0.021 for offers and answers, 0.012 for searches, and 0.008 each for seeding requests
and cheaters. Sending such an announcement at once only where upload may be scarce, with fewer seeding requests, gave 0.091. The drivers still
disagree: `sim` relays 44 to 48% of pairs and `bench` 88%, because `bench` has neither positions nor upload limits.

## Premieres

In `experiments/swarm/realistic-premiere.json`, 400 waiting devices start a title within 10 s, beside 100 other viewers who take about
620 Mbit/s. `--place-premieres 1m` cut the origin's peak from 3,803 to 1,962 Mbit/s: by 48%, or 58% of the premiere's own part. What remains
is mostly the first 3 s of the 69% that hold nothing. At first every device fetched as soon as it read the list, which made a peak of 4,469
Mbit/s, higher than the release's. Fetches now start at random times.

## Which tracker to ask

A gateway first asked one random tracker, and each knows only its own titles. With one title in demand and three brokers, two requests in three
found nothing, and the seeder backed off. `TestSeederServesARangeInDemand` therefore got no range within 3 minutes in 4 of 15 runs. A gateway now
asks up to three trackers in turn, and stops at the first range. Asking all at once would count the seeder as supply at each of them.
