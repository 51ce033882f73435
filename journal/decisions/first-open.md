# A joiner's first commitment

The login left the upgrade request with [K33](../bugs/K33-token-in-the-subprotocol.md) and [returned sealed](sealed-login.md), and the search became part of [a join that can be repeated](repeatable-join.md).

## Problem

With a 40 ms round trip, c3204ff gave a joiner its first commitment after 324 ms at the median. TCP, TLS, the upgrade, the login, the session,
the search and the open each took a round trip, and two of them waited for a ledger window.

## Steps

| Step | Effect |
| --- | --- |
| The login, the announcement and the search travel in the upgrade request | Two round trips fewer |
| The client names its own session, so that the first open needs no earlier write | One round trip and one window fewer. On loopback, the median fell from 108 to 60 ms |
| Each search goes to its tracker at once, and the gateway polls for the reply | 225 ms at the median and 352 ms at the p99 with 40 ms, on a loaded host. It cost about 570 µs a join in wake-ups of both processes |
| `OpenForPeers`: the client sends roots without payees, and the gateway assigns them to the search's best candidates. Searches leave with the gateway's tick | 197 and 266 ms with 40 ms, and 73 and 111 ms on loopback, on an idle host at scale 0.1 |

The cost of the third step is the difference between two runs with 100 ms windows, 4.58 and 3.69 cores per million viewers, divided by their joins.
The last step was expected to recover most of it. It did not: the key number of that workload went from 4.70 and 4.93 to 5.27, though other
changes landed between those runs.

Client-named sessions had one fault, which the promise check found: a delayed copy of a first open could restart a session that the ledger had already ended.

## What remains

The p99 misses the limit of 250 ms by 16 ms. Three round trips take 120 ms, and a tick, a window and the fsync most of the rest. The likely tail is the joiners
whose candidates do not hold their next chunk, and who need a fourth round trip; this was not traced.
