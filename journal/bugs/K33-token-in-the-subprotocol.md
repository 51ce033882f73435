# K33: the login token is in a header, and a viewer can forge a PROXY header

A review by a model found both.

**The token.** Clients sent their first frame, with the login token, in `Sec-WebSocket-Protocol`, and Caddy logs that header by default. Both transports of `client` now send the frame after the upgrade, which gateways already accepted.
Gateways still accept the header from clients of 0.4.0, so `deploy/Caddyfile` keeps its filter.
The cost is one round trip. Side by side on a busy host with a round trip of 40 ms, the median first commitment rose from 209 to 274 ms, which is beyond the 250 ms of a valid benchmark. Each login also holds its lease for two round trips instead of one.
`TestLoginTokenIsInNoHeader` fails without the fix, and "logs in without Sec-WebSocket-Protocol" in `web/test/connection.test.js` covers Chrome and Firefox. The test of the frame in the upgrade request went with that path of the client.
On real processes, two current `watch` viewers paid each other through gateways of 0.4.0, and two of 0.4.0 through current gateways.

**The PROXY header.** Behind a trusted proxy that passed TCP through and added no header, a viewer could send its own, or a plain request with `X-Forwarded-For`, until the first login without one had reached that process. It then chose the address under which its connections were counted.
No bytes of a connection can tell who wrote them, so the operator now lists the proxies that add the address, in `gateway.forwarding_proxies`, which is empty by default.
The header of any other trusted proxy is still removed, and its viewer still waits for admission, so a cluster that skips the upgrade step keeps serving.
The cost is that step: until it is done, a flood from one host delays all logins through a balancer, as it always has through one that adds no address. Each gateway process logs one warning then.
`TestViewerCannotNameItsSourceBeforeTheFirstLogin` fails without the fix. The tests that need a proxy's addresses now list it, as the files in `deploy/` prescribe.

**In 0.6.0,** gateways refuse an upgrade request that has a frame. Commit db682055 removed the code that passed such a frame, its verified login and the held response to the hub, and kept the header's parser.
A joiner's login then returned to that header, [sealed to a key of the gateways](../decisions/sealed-login.md), which recovers the round trip.
