# K33: the login token is in a header, and a viewer can forge a PROXY header

A review by a model found both. The token is fixed, and **the PROXY header is not.**

**The token.** Clients sent their first frame, with the login token, in `Sec-WebSocket-Protocol`, and Caddy logs that header by default. Both transports of `client` now send the frame after the upgrade, which gateways already accepted.
Gateways still accept the header from clients of 0.4.0, so `deploy/Caddyfile` keeps its filter.
The cost is one round trip. Side by side on a busy host with a round trip of 40 ms, the median first commitment rose from 209 to 274 ms, which is beyond the 250 ms of a valid benchmark. Each login also holds its lease for two round trips instead of one.
`TestLoginTokenIsInNoHeader` fails without the fix, and "logs in without Sec-WebSocket-Protocol" in `web/test/connection.test.js` covers Chrome and Firefox. The test of the frame in the upgrade request went with that path of the client.
On real processes, two current `watch` viewers paid each other through gateways of 0.4.0, and two of 0.4.0 through current gateways.

**The PROXY header.** Behind a trusted proxy that passes TCP through and adds no header, a viewer can send its own, until the first login without one has reached that process. It then chooses the address under which its connections are counted.
Behind such a proxy, a flood delays all logins even without forging. A setting that enables the PROXY protocol would close the gap, but every gateway behind `deploy/haproxy.cfg` would need it before its upgrade.

`TestViewerCannotNameItsSourceBeforeTheFirstLogin` is expected to fail.
