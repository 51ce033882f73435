# Matching by NAT and network

## Problem

Nothing knew who could reach whom, or who was near. In `sim`, a fifth of answered offers failed, and 17 to 21% of peer bytes stayed within one ISP, which is chance. No shipped client set the
`network` label. An offer held an upload slot for its 10 s, so after three unreachable browsers a reachable one got its first peer byte after 61 s.

## Reachability

**A browser cannot measure its filter.** Two STUN ports show whether the mapping is symmetric, and no more. So 83% of the model's viewers report the same kind, although only 30% of them admit a
symmetric viewer. That was the first wrong guess: the design assumed that a viewer knows whether it is open. Connectivity therefore has a third value, unlikely, and two things learn from pairs:

- The viewer takes a connection with a symmetric viewer for proof that it is open, and two failures for proof that it is not.
- The tracker believes "open" only from the votes of symmetric viewers, whatever the uploader claims. Their failed offers no longer count against its standing.

A joiner searches before it knows its NAT. Delaying the `Join` would cost every first commitment 0.2 to 1.1 s, so each candidate carries its reachability instead (2 bytes with its proximity),
and a joiner that turns out to be symmetric filters the list and searches again.

**Slots.** An offer takes its slot when it connects. Keeping half of an open uploader's slots empty for symmetric viewers would waste scarce upload, so the reservation is a preemption:
the newcomer gets a slot beyond the limit, and another downloader leaves once the newcomer has paid for a chunk. A claim therefore evicts nobody for free.
With real browsers behind emulated NATs, the reachable viewer now has its first peer byte after 4.1 s (one run).

## Locality

Upload is scarce in `internet.json`, and nearly every uploader is saturated. A preference among uploaders with spare capacity then has nothing to choose from: **the uploader's queue decides whose
bytes stay local.** So it serves its own network first, and announces the rest of its upload as reclaimable. No capacity idles, which is why the offload does not fall.

At scale 0.001, `internet.json` needs 10 cores. So the steps were measured on a slice with its two largest swarms: 580 viewers, two titles, the rendition of 8.4 Mbit/s, 200 s and seed 1.
Each row is one run on 3 or 4 virtual AMD EPYC cores. Two runs of one version differed by a point of the share within one ISP.

| Version | Within one ISP | Offload | Offers that connect | Steady frames | Chains |
| --- | --- | --- | --- | --- | --- |
| No NAT kind and no locality | 18.1% | 43.5% | 79.6% | 0.118 | 9,793 |
| Both, with weights, the uploader's queue, preemption and local introductions (a) | 49.5% | 43.5% | 91.1% | 0.108 | 9,679 |
| And searches for local uploaders, distant chunks that wait for them, and standby pairs that yield | 53.9% (a) and 52.8% | 43.2 and 43.8% | 91.8 and 91.6% | 0.096 and 0.099 | 9,255 and 9,392 |
| And subflows for local pairs while other networks use the uplink | 54.0% | 43.7% | 91.5% | 0.107 | 9,740 |
| The same with 5% of `false-nat` liars | 51.9% | 43.6% | 75.2% | Not comparable | 24,680 |
| The first row with 5% of `never-serve` liars | 17.9% | 42.1% | 70.9% | Not comparable | 26,055 |

(a) The simulated network lagged by over 400 ms in these runs, with idle cores: its goroutines were saturated. It now has one for each 150 viewers.

The parts within one row were not measured apart. The subflows' gain is within the noise, although they cut the external bytes that fast uploaders sent beside a local transfer by 30%.
The liars cost no offload, but viewers that lack supply keep trying them, which opens 2.5 times the chains. The last row shows that
this does not come from matching by route.

**The whole workload misses the target of 50%.** One run of 420 s kept 47.2% within one ISP, at an offload of 36.0%, and 91.2% of offers connected. It has no control run without locality.
A maximum flow over a drawn audience, without seeders or lossy paths, bounds the share at 59% there and at 74% in the slice: most swarms have few viewers for each ISP and position.

The second wrong guess was that weights and the queue would suffice. Counting each transfer by its uploader's state showed where the rest goes. Of the external chunks in the third row,
42% were sent while every local pair was already sending, 24% while a local pair had no request, 29% with no local downloader, and 4% while one waited for a token.
Refusing external downloaders was not built: two points of offload would buy under three points of the share, and the offload is below its own target of 45%.

## The tracker's cost

A list for each region, and for each region of a network, would cost several allocations for nearly every uploader when prefixes stand in for a database. So only networks have lists. An index entry
carries a tag of the region and the class of the NAT, which a scan compares without reading the member, and the uploaders of one address form a ring through their members.

The first version scanned each list twice, for the region and then for the rest, and took 2.3 to 3.2 times as long as before. One pass in blocks without a branch, and sorting numbers
in place of structs, recovered about half of that. These are the medians, and the worst, of three alternating runs of the package's benchmarks on shared cores, in µs for each search:

| Uploaders | Before | Now, without routes | Now, with 10 networks, 5 regions and 15% symmetric NATs |
| --- | --- | --- | --- |
| 20 | 1.6 (2.9) | 1.7 (1.9) | 2.3 (3.0) |
| 1,000 | 2.4 (3.7) | 2.5 (2.5) | 3.9 (3.9) |
| 20,000 | 4.2 (7.6) | 4.2 (4.6) | 6.4 (7.7) |
| 1,000,000 | 9.2 (9.2) | 7.4 (9.1) | 14.8 (19.9) |

A search with routes still costs 1.4 to 1.6 times as much. It reads a second list and the map of addresses, and a symmetric viewer scans 4,096 entries of each list for an open uploader.
[The tracker's workers](tracker-workers.md#the-index) has the later changes to that scan and to the ring.

## Labels and files

- Labels are keyed by title and day. At midnight UTC, which is the American evening, tickets of two days would meet for 10 minutes, and `require` would refuse every pair. Expiring all tickets then
  would be a burst. A ticket that spans midnight carries both days' labels instead. An observer can link the two days through it, as it already could through the account ID.
- A database is read into memory and walked once. A mapped file that an updater overwrites in place would crash the gateway, and the library's `Verify` rejects some valid databases.
  A lookup takes 0.5 µs with two small databases and a list. No published database was tested.
- Policies are in the list and not in `chunkpay.toml`, so they reload too. A header with an unknown column is refused unless it has all four, since `polcy` would otherwise drop every policy silently.
  Of 45 saved forms of a list, one was misread: decomposed accents made a second network. Names are now normalized.
