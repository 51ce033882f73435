# The tracker's workers

## Problem

A tracker handled its items in the reader of the gateway's connection, under one mutex for all titles and signals. When searches queued, so did the ledger's requests and the pings behind them.
Balance reads took 1.5 s at 100,000 joins a second. After a broker's failure all members announced within one second, and with 2 million of them, routers declared the new tracker lost too.

## One connection or two

The plan was a second connection for the tracker. It was not built. A profile of the finale at scale 0.1 put the fixed cost of one write and read between a gateway process and a broker
at about 100 µs, and the tracker has items in nearly each of the 540 such exchanges a second. Repeating them would add about 4% to the key number, by calculation.

A connection was also not the cause. The reader waited for the mutex, and the bytes ahead of a ledger request are already limited: offers are refused at 512 KiB of unwritten output, and signals at 1 MiB.
A gateway handles both kinds of reply under the hub's mutex in any case. So the reader now does only work that is proportional to the bytes:

| Item | Handled by | Lock |
| --- | --- | --- |
| Signal | The reader, since forwarding costs what queueing would | None for the routes, which are copied on change; 32 stripes for the limit on offers |
| All others | A worker, in the gateway's order | The session's, and that of one partition |

What one connection does not isolate is a lost packet, which delays both.

## Workers

A goroutine for each gateway would put up to 730 runnable goroutines ahead of the ledger's, since Go's scheduler has no priorities. So a pool of at most three quarters of the threads
gives each session a turn of 64 items. The pool follows the broker's changing thread count, and has no goroutine while idle.
One worker has a session at a time, so replies keep their order and the protocol is unchanged. A turn first prefetches its members and their accounts.

A queue needs back-pressure. Credits would add an acknowledgement to steady traffic, so the tracker instead sends one item when a gateway's items have waited for 20 ms, and another when they no longer do.
It is an item and not a kind of packet, because a gateway of 0.5.0 ignores an unknown item but closes on an unknown kind. The age at which searches are refused counts sweeps, so a pause of the process refuses none.

## Partitions

Hashing titles to partitions would divide the evidence on accounts among them. A liar could then start afresh by changing its title, and an honest uploader would lose its standing with each episode.
So all whole swarms stay in partition 0, exactly as before, and only the parts of [split swarms](split-swarms.md) get the others. No swarm then has more than about 131,072 members under that mutex, and signals no longer take it.

## Moving viewers

Each gateway moves 1/200 of its viewers, and at least 128, every 50 ms, and skips a tracker that has reported a backlog. The earlier rule moved everything within a second, so its rate grew with the failure.
Uploaders go first because only they improve a reply; any other viewer moves when it searches.

## The index

A search with routes cost 1.4 to 1.6 times as much as in 0.5.0, mostly because a viewer behind a symmetric NAT compared 4,096 entries of each list. Each list now has a bit set of its open uploaders.
A member had grown from 112 to 144 allocated bytes. An index of shared addresses replaced its ring, which makes it 128 and two aligned cache lines, and an account shrank from 288 to 240.

| Three runs of each, alternately | 0.5.0, without routes | Now, with routes | Now, without |
| --- | --- | --- | --- |
| µs for a search among 1,000 uploaders | 2.2, 2.0, 1.8 | 2.6, 3.3, 2.7 | 2.0, 1.8, 1.6 |
| µs among 20,000 | 3.1, 2.3, 2.4 | 4.0, 3.7, 3.1 | 2.2, 2.0, 2.1 |
| MiB that three brokers gain in `BenchmarkPopularTitle -scale 0.25` | 248, 225, 229 | 208, 200, 209 | |

So routes still cost about 1.4 times a search of 0.5.0 in these runs, on quiet cores. The profile has no single cause left: the second list, the longer scan for the region, and the route of each candidate.

The figure of 217 MiB in [trackers](trackers.md) is not comparable with today's 586. With the present driver, the brokers of 0.5.0 use 1,051 to 1,218 MiB together at 500,000 viewers, since each joiner leaves an account behind for 10 minutes.
The new ones use 1,123 to 1,268. About 50 of that is there before the first viewer, and a viewer that a split has moved also leaves its account behind.

## Result

The first runs of `BenchmarkPremiere`, alternately with 0.5.0, missed: the median search took 540 to 610 ms and 20 to 42% of replies were short, against a median of 3.0 to 3.4 s for 0.5.0.
The guesses were a convoy on the partitions' mutexes, and the garbage collector. Both were wrong. A dump showed 145 waiting sessions and one worker:
workers started only when a session began to wait, and under overload all wait already, so a pool that began on a broker with one thread never grew.
It now also grows after each turn. The same profile showed the yield after each turn contending for the scheduler's lock, so a worker now yields only on a broker with one thread.

The driver changed at the same time. It had gone from no load to 150,000 joins a second at once, and now takes 6 s. **A step from idle was not measured again,** and a broker needs about 400 ms to add its threads.

With both changes, three runs answered 150,000 joins a second with a p99 of 66 to 89 ms; [the manual](../../docs/trackers.md#measurements) has them. The gains of the workers, the partitions and the pacing were not measured apart.

Five times the finale on 12 brokers against 3 has no result at a useful size: one pair of runs with 50,000 viewers exceeded the 125 s that it was given.
With 4,000 viewers on a busy host, 12 brokers used 0.41 cores and 3 used 0.11, and the two gateway processes 0.050 and 0.045. One link for each host was not built, since that supports no decision.
