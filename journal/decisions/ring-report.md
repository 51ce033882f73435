# A ring report for a full-size day

## Problem

`rings` replayed the archive at 17 MB/s, so a full-size day took about 19 hours. On `bench` traffic it also listed about 1,000 honest
accounts beside 15 ring members, although the generated nights had given a precision of 0.98.

## Time

| Option | Estimate for 7.8 billion chains a day |
| --- | --- |
| A faster replay | 15 minutes need 1.3 GB/s from the disk, and about 23 cores in `Apply` |
| Compact logs of opens and redemptions, joined by `rings` | 150 GB a day, and 17 million random accesses a second |
| **The backup, which replays anyway, sums one graph for each hour** | 2.6 GB a day |

A redemption does not name its payer. The old report kept a map of all unsettled chains, which at full size would repeat the ledger's
largest table. The backup instead asks the payer's replayed shard at the end of each round, and remembers only the chains that settled in
the last two rounds. Edges below 2% of a payer's hour are not stored; on the generated nights that changed neither precision nor recall.

`BenchmarkDay` with 5 million accounts and 8 stored edges for each account and hour took 306 s on one core of a busy host, with 18 GB of
memory, including its 2.6 GB of input. The graphs are synthetic, so this is a projection for real traffic.

## Precision

The generated nights let viewers pay only those ahead of them, so honest swarms had no cycles. In `bench`, and in real swarms whose viewers
are at one position, they have: a swarm of up to 64 is closed, and 70 to 78% of its value lay on cycles. But it is not balanced, since
uploaders earn more than they pay. The evidence now counts, for each member, the smaller of what it pays and receives on cycles, and needs
90%. A second fault showed in `sim`, where ring members also watch: their honest peers raised the closure, and were listed with them.
Members below 15% of the average turnover are now dropped.

That looked finished, but a longer run with many swarms of 3 to 9 viewers listed 164 accounts for 30: such swarms are closed and balanced.
What honest viewers cannot do is pay each other for everything that they play, because someone fetches each chunk from the origin. A circle
now also needs the playback rate during the minutes in which its members paid, or an hour of playback for each member.

| Traffic | Ring members | Listed before | With balance | And without minor members | And with the rate |
| --- | --- | --- | --- | --- | --- |
| `bench finale.json --scale 0.004` | 15 | 1,056 | 15 | 15 | 15 |
| `bench cheaters.json --scale 0.001` | 60 | 188 | 60 | 60 | 60 |
| `sim cheaters.json --scale 0.00015` | 20 | 20 | 20 | 20 | 20 |
| `sim`, 200 viewers for 300 s in small swarms | 15 | 22 | 22 | 15 | 15 |
| `bench`, 1,000 viewers for 600 s in small swarms | 30 | 472 | | 164 | 30 |
| Ten generated nights: precision and recall | 3,417 | 0.978, 0.749 | 0.978, 0.744 | 0.992, 0.744 | 0.992, 0.744 |

A further run, with a peer share of 90%, listed a ring of 3 with 13 honest peers, who had lowered the plain average. The threshold now uses
the mean weighted by value. Three runs with new seeds, made after this last change, listed 52, 27 and 15 accounts, all in rings of the
generated size.

Every ring was found in the first five rows. The thresholds were chosen while looking at those runs. The members were identified from
their promo deposits and spends, which misses one or two members in three of the runs; each was taken to be the account that completes a cycle.
