# Health means able to serve

## The problem

In 0.3.0, a host that was cut off from the brokers, or had no login keys, passed every health check. Even the new client, which dials once
more after 3 s, does not get past it: behind that release's HAProxy file, 6 of 12 requests and 3 of 12 logins were unserved 60 s after a cut.
`leastconn` sends the second dial to the host that viewers are leaving. A plain check of the ledger is no answer, since an outage of the ledger would empty every gateway.

## Evidence

Only the chosen design was built. The others were rejected by reasoning.

| Source of "another host does better" | Verdict |
| --- | --- |
| A broker | The host that needs to know reaches none |
| Viewers that were served elsewhere | A few liars could empty a host |
| The balancer, using all hosts if all fail | It needs a balancer, and the gateway still cannot know whether to disconnect anyone |
| The pool's address alone | `leastconn` returns the question to the empty host that asks |
| Other hosts' admin addresses alone | They are on the private network, which is what has failed |
| The public addresses, and each host's viewer port from a stored list | Chosen. A healthy gateway sends nothing |

Two races would move viewers in an outage of the whole ledger. At its start, an idle host believes for up to 2 s that it has every shard, so
evidence counts only after 2.2 s. At its end, one host may reconnect a 3 s dial timeout before another, so a host that has seen others
fail too needs 5 s of evidence.

## Turning viewers away

A 503 helps only a balancer with HTTP checks. A browser would return to the same address, and nginx has no active checks. All of them pass over a refused
TCP connection, so the host calls `shutdown` on its listening socket, and later `listen`.

The first version repeated the `shutdown` every 200 ms and ignored `ENOTCONN`. After recovery, health checks passed while TLS handshakes ended in EOF.
A failed `shutdown` still marks the socket, and accepted connections inherit the mark: they read what has already arrived, and then the end of the input.

## Results

The higher p99, in seconds, of 200 requests and of 200 logins that start within 5 s of the fault. The four runs shared a 32-core machine with other work.

| Fault | Load average 40 to 80 | Load average about 190 |
| --- | --- | --- |
| Killed | 0.7, 0.4, 0.5 | 10.1 |
| Killed, HAProxy | 0.6, 0.4, 0.4 | 2.9 |
| Hung | 3.2, 3.1, 3.1 | 6.8 |
| Hung, HAProxy | 3.1, 3.1, 3.1 | 12 requests unserved after 60 s |
| Cut off | 3.2, 3.3, 3.3 | 4.0 |
| Cut off, HAProxy | 4.7, 5.1, 4.3 | 11.3 |
| No keys | 0.7, 0.6, 0.7 | 26.1 |
| No keys, HAProxy | 1.1, 0.2, 1.1 | 2.0 |

The unserved requests were not traced. A client whose one speculative dial times out waits 20 to 80 s for the next, which would explain them. That dial
may have been starved of CPU, or sent to the hung host once the other had failed its 600 ms check too.
A killed host answers with a reset. One that has lost power, and answers nothing, was not measured here.

In Chromium, one login of 8 behind HAProxy failed after 20 s when a host hung. A browser connects one WebSocket at a time to an address, so the stalled dial blocked its
replacement. Closing the stalled one first gave 3.7 s. The cost is that a browser on a very slow network wastes its first handshake.
Without a balancer, a page cannot choose among the addresses of a name. With a hung host, its logins took 17 s and its requests failed after 20 s.
A second name in the directory brought requests to 3.2 and 6.1 s in two runs.

A later run of the whole matrix on four cores gave these times, in seconds: the p99 of 200 native clients, and the maximum of 10 browsers.

| Fault | Native requests | Native logins | Chromium requests | Chromium logins |
| --- | --- | --- | --- | --- |
| Cut off | 3.3 | 3.1 | 5.0 | 5.0 |
| Cut off, HAProxy | 4.3 | 4.3 | 4.7 | 5.0 |
| Dead | 0.4 | 0.3 | 0.6 | 0.3 |
| Dead, HAProxy | 0.3 | 0.1 | 0.3 | 0.3 |
| Hung | 3.1 | 2.1 | 3.1 | not run |
| Hung, HAProxy | 3.1 | 2.1 | 3.1 | 2.3 |
| Without login keys | 0.7 | 0.8 | 2.9 | 0.9 |
| Without login keys, HAProxy | 1.2 | 0.6 | 1.4 | 0.7 |

## A browser's first login at a hung host

We guessed that the client's order of dials caused the 17 s. A page without our client showed otherwise. Its name had two IPv4 addresses, of which the first accepted connections and
never answered, and it made a new attempt every 2 s. In 50 s, Chromium 156 never tried the second address:

| Attempts | Connections at the hung address |
| --- | --- |
| WebSockets, each closed before the next | 16 |
| WebSockets, all kept | 2 |
| `fetch` | 12 |

So one name cannot work, and the earlier 17 s probably came from the test's hosts being in different address families. A hung host cannot refuse connections either, since that takes a running process.
`gatewayUrl` now takes several URLs. With one for each host, the slowest of 8 logins took 2.2 s and the slowest of 8 requests 3.1 to 3.2 s, in three runs.
A directory on the site's own server would do the same with no new option, but costs each page a round trip.

## A hung host behind HAProxy, while the other is slow

On 8 cores that 14 other clusters saturated, four runs of 200 requests had a p99 of 3.5 to 5.4 s. The unserved requests above came back when the healthy host was also paused for 2.2 s, and so failed its check.
Their one speculative dial timed out, for two reasons. Whenever no host passed its check, HAProxy 2.6 held every connection for 20 s, backlog or not: it waits on a false ACL that reads `date`.
And the backend without checks sends half of the dials to the hung host.

| `haproxy.cfg`, three runs of 100 requests | Unserved after 60 s | p99 |
| --- | --- | --- |
| With both faults | 4, 6, 2 | |
| A backend with a check of 2.5 s before the one without checks | 2, 3, 3 | |
| The date read into a variable | 2, 2, 2 | |
| Both changes | 0, 0, 0 | 5.3 s |

The shipped file has both.

## A flood behind nginx

We expected `X-Forwarded-For` to be enough. With it, nearly all of 40 logins still failed beside 2,000 idle connections, and 34 did in 0.3.0. nginx counts each connection that
the gateway evicts as a failure of the server, and then has "no live upstreams". With `max_fails=0` as well, none failed.

## The kill switch

Brokers first copied a signed order into the settings once a quorum was back. The leader refused, since a change of settings needs an operator's token, and that
barrier is worth more. An order therefore stays beside the settings, which record only when the rollout was last set. Both times come from the operator's clock, and
a receipt tells the command if that is behind. Gateways get the admin keys from the brokers, so neither an upgrade nor a rotation needs new bundles.

## Latency at the gateway

Timing from the read would omit the wait in the socket, which is up to 100 ms by design and most of the delay in an overload. `TCP_INFO` has the age of the last input, for less than 1 µs.
Each process takes about 32 weighted samples a second. With a gateway paused for 1.2 s, `bench` had a maximum of 1,222 ms, and the page "≤ 1,500 ms".
The page counted 8,628 opens and redemptions, and `bench` 8,864.
