# K83: one address without a login locked every viewer out of a host

A tester, which is a model, found it in three forms on 0.4.0.

## How it showed

| Trigger | Effect |
| --- | --- |
| One address holds 600 WebSockets that never log in | Within 20 s the host dropped the SYNs of all addresses, and 40 of 40 other viewers had no login after 6 s |
| One address holds as many connections as `max_connections` | An empty listed gateway refused 39 of 40 logins with `gateway_full` |
| An upgrade without a first frame, or a TLS 1.2 handshake, and then silence | The connection was still open after 45 s, although the limit is 10 s |

## Cause

- The prober counted every WebSocket towards its minimum audience, but probed only those with a login. A probe for which it found nobody counted as late, so a helper process with only the flood reported saturation.
- Occupancy was the number of open connections, which includes those that a new viewer would replace.
- `moveToRuntime` replaced the socket and lost its deadlines.

## Fix

- The minimum audience is 64 accounts. Connections without a login do not count, and neither do the 64 connections that four accounts may hold.
- Occupancy, of the process and of the host, counts only connections with a login. The layout of the shared memory is unchanged, because a supervisor restarts its workers from whatever binary is on disk.
- At the limit, a new connection also replaces a lease holder of another, busy address. Before, it replaced only waiters, so a flood could fill a gateway whose limit was below its number of leases.
- `moveToRuntime` copies both deadlines.

Counting only the probes that were sent was suggested and not taken. In real saturation every live viewer may owe an answer, and that must still throttle (`TestLiveViewersWhoseProbesAreAllLostStillThrottle`).

It costs nothing that was measured. A set of 64 accounts that alone occupies an accepting process can still throttle its host.

## Tests

`TestConnectionsWithoutALoginDoNotThrottle`, `TestFewAccountsDoNotThrottleAnEmptyProcess`, `TestOneAddressWithoutALoginCannotFillAGateway` and `TestAcceptedSocketMovesToTheRuntimeAfterAWait` fail without the fix.
The tester's three scripts pass on the real programs.
