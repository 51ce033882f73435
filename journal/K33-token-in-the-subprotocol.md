# K33: the login token is in a header, and a viewer can forge a PROXY header

A review by a model found both. **Neither is fixed.**

**The token.** Clients send their first frame, with the login token, in `Sec-WebSocket-Protocol`. Caddy logs that header by default, and `deploy/Caddyfile` filters it.
The fix is for both clients to send the frame after the upgrade, which gateways already accept. It was built, by removing that path from both transports of `client`.
Side by side on a busy host with a round trip of 40 ms, the median first commitment rose from 209 to 274 ms, which is beyond the 250 ms of a valid benchmark. Each login also holds its lease for two round trips instead of one.
It passed the client's tests and logins in Chrome and Firefox. It is not in this release because the whole browser suite and a large join wave could not be run with it in time.

**The PROXY header.** Behind a trusted proxy that passes TCP through and adds no header, a viewer can send its own, until the first login without one has reached that process. It then chooses the address under which its connections are counted.
Behind such a proxy, a flood delays all logins even without forging. A setting that enables the PROXY protocol would close the gap, but every gateway behind `deploy/haproxy.cfg` would need it before its upgrade.

`TestLoginTokenIsInNoHeader` and `TestViewerCannotNameItsSourceBeforeTheFirstLogin` are expected to fail.
