# Native viewers on real networks

## Problem

`watch` worked on a host with one address and a direct route. Scripts with network namespaces showed four failures: a host with 30 bridges, an IPv6-only viewer with TURN, an HTTP proxy, and a large token.
Reading pion's source showed two more. The bugs [K315](../bugs/K315-relay-for-each-address-and-url.md) to [K320](../bugs/K320-candidate-names-the-own-host.md) have each cause.

## Relays

pion's ICE agent runs in one goroutine, and a relay's first packet to each address blocks it for a round trip. A refused permission, as for a private address, blocks it again in every round of checks.
The time to connect is therefore the product of the relays, the peer's addresses and the round trip.

| Option | Result |
| --- | --- |
| Remove the IP filter | This was the first guess. By the source, three URLs and two families still give six relays, so it was not built alone |
| Answer `CreatePermission` locally, in a wrapper of the socket | Not built. It forges protocol messages, and hides the stale nonces that refreshes depend on |
| Own the allocation, and show it to pion as an interface | Not built. pion would take it for a host candidate, and prefer it to direct routes |
| Use one URL, and try the next in the next connection | Not built. A network that blocks UDP loses 4 s and one pair for each URL |
| **Race the routes once, with a real allocation, and then use the winner** | It costs two round trips in the first pair. It also yields the server's error for each URL, which pion only logs |

With six addresses, three URLs and a round trip of 80 ms, in three alternating runs of two pairs each:

| | Allocations for the first pair | Time to connect | Offer |
| --- | --- | --- | --- |
| 0.5.0 | 36 | Five of six timed out at 20 s, and one took 16.9 s | 396 bytes |
| Now | 2, after the race | 1.3 to 1.4 s for the first pair, and 1.0 s for the second | 162 bytes |

pion has no setting for a relay's address family, and infers it from the socket's local address. The sockets to TURN servers therefore report `0.0.0.0`. `TestEachConnectionHasOneIPv4Relay` fails if a later pion changes that.
TURN over DTLS has no check, since only pion's agent has that client. It is the last resort.

## Interfaces

Names of interfaces differ between systems, and a bridge without ports can still be up, so neither identifies the uplink. The routing table does: connecting a UDP socket to a gateway gives the source address, and sends nothing.
That address comes first, and the first address of a subnet comes last, since a host has it on its own bridges. The limit is applied in the network that pion sees, and not in the description,
because pion would otherwise still open a socket on each bridge and send checks from it.

## Proxies

The dialer follows `HTTPS_PROXY` and `NO_PROXY` as net/http does, with no fallback to a direct connection. A proxy that allows only port 443 now fails a viewer that used to bypass it.
The warning names the proxy and its status, and the changelog has the step. A `mobile` app has no setting for a proxy.

## Tokens

A clear refusal alone would have met the documented limit, but would leave such viewers without peers. 16 KiB fits 200 groups, and leaves half of the first frame for the join.
