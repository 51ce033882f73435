# A budget for each connection and account

## Problem

Release 0.2 limited requests, but not the work around them. Sixteen connections that sent TLS key updates raised the other viewers' median from 40 to
400 ms. 10,000 partial ClientHellos took a gateway from 44 MB to 1.2 GB. Answers and releases needed no offer, so one viewer could fill another's
link for 19 s. One false report added 50 days of rebuffering. Each was a place where input cost something and nothing counted it.

## Design

**Input is charged before it is parsed,** at each layer: a read, its bytes, a TLS record, a WebSocket frame, a message, a refusal. All charges are in
`internal/gateway/budget`, and a message of an unknown type pays like any other. The allowance follows from the configured request rates, 8 KiB for
each, so there is no new setting to get wrong. By default that is 320 KiB a second, and a real viewer sends about 0.1.

**Signals are bounded at the receiver,** since that is the only place that sees all senders: 16.5 KB from each account in 16 s, and 256 kbit/s in all.
An answer uses up a recorded offer. A release cannot need an offer, because pairs also form through neighbours, so it must be a commitment between
the two accounts. It has its own bucket, so that offers cannot keep escrow locked.

**Connections without a login hold leases** from fixed pools, until the login and not, as before, for one second. A full pool evicts its oldest holder.
There are three pools: for quiet addresses, for addresses with more than 16 such connections, and for those of the latter whose ClientHello is
incomplete, which the gateway sees by peeking. No address is refused, because a load balancer is a busy address too.

**Reports** are scaled down to the time that has passed.

## Rejected

| Option | Why not |
| --- | --- |
| A limit on connections from one address | It would refuse everyone behind a proxy or a carrier's NAT |
| A short timeout for logins | Handshakes on a slow path would be wasted even when nothing competes with them |
| Consecutive key updates, as crypto/tls counts them | One byte of data resets that count, which was the fault |
| One bucket for all signals to a viewer | One account could use it up, and keep an uploader from earning |

## Measurements

`go test ./test/gatewayload -run - -bench Flood -benchtime 1x`, on a 32-core machine that other work kept at a load average of 25 to 50. 1,000 viewers
read their balance every 2 s, and 20 more join each second. One account misbehaves on 28 connections in 7 ways, and 10,000 connections never log in.
All of them reconnect when they are closed. Without the flood, the p99 of a request was 75 ms. A failed request counts as 8 s. Each figure is one run.

| The 10,000 connections | p99 of a request | p99 of a join | Peak memory, and its ratio to the quiet peak |
| --- | --- | --- | --- |
| Send part of a ClientHello | 152 ms | 293 ms | 84 MiB, 1.4 |
| Stop after their ClientHello | 121 and 449 ms | 203 and 415 ms | 100 and 92 MiB, 1.7 |
| Do five such things, from 4 addresses | 101 and 107 ms | 195 and 272 ms | 109 and 103 MiB, 1.8 and 1.9 |
| The same, from 5,000 addresses | 123 and 273 ms | failed | 104 and 97 MiB, 1.7 and 1.8 |
| Five things from 4 addresses, against release 0.2 with 4,000 viewers | failed | failed | 153 MiB, 2.4 |

The second figures are from an earlier run, at a load average of 48, and two of them miss the goal of 250 ms. A gateway under a flood is always
runnable, so on an oversubscribed host it loses the preference that the kernel gives a process that has slept; that is a guess at the cause.
Partial ClientHellos alone took release 0.2 to 576 MiB. With 384 leases in a pool, the ratio reached 1.96, so these runs had 256.

**Thousands of addresses.** Such a flood looks like a finale, and competed with real joiners for the same leases, so most logins failed. We first thought
that only a filter upstream could tell the two apart. But a flood's connections are evicted and return, so an eviction now makes its address busy for 10 to 20 s.
A pool has 208 leases, since 256 gave a ratio of 2.01 on an idle host. One run each on that host, with a flood of 24 s:

| The 10,000 connections | p99 of a request | p99 of a join, in the first and second 12 s | Peak memory, and its ratio |
| --- | --- | --- | --- |
| Send part of a ClientHello | 136 ms | 278 and 150 ms | 74 MiB, 1.44 |
| Stop after their ClientHello | 88 ms | 327 and 196 ms | 89 MiB, 1.79 |
| Do five such things, from 4 addresses | 112 ms | 371 and 190 ms | 97 MiB, 1.88 |
| The same, from 5,000 addresses | 100 ms | failed, and 214 ms | 109 MiB, 2.12 |

The last flood now fills two pools for a few seconds, which takes a gateway of only 1,000 viewers past twice its memory. Smaller pools would meet that goal,
but would slow a real reconnection over slow paths. Joins fail until the first evictions.

**A wrong result.** The release first seemed to fail even without a flood. The benchmark had connected its viewers one at a time, which took that
gateway 100 s, and then mistook the resulting `Ping` for a failed reply.
