# K33: the login token is in a header, and a viewer can forge a PROXY header

A review by a model found both. **Neither is fixed**, and neither was attempted in code.

**The token.** Clients send their first frame, with the login token, in `Sec-WebSocket-Protocol`. Caddy logs that header by default, and `deploy/Caddyfile` filters it.
The fix is for both clients to send the frame after the upgrade, which gateways already accept. It costs each login a round trip and two packets, so the overload scenarios and the browser tests must be run again with it.

**The PROXY header.** Behind a trusted proxy that passes TCP through and adds no header, a viewer can send its own, until the first login without one has reached that process. It then chooses the address under which its connections are counted.
Behind such a proxy, a flood delays all logins even without forging. A setting that enables the PROXY protocol would close the gap, but every gateway behind `deploy/haproxy.cfg` would need it before its upgrade.

`TestLoginTokenIsInNoHeader` and `TestViewerCannotNameItsSourceBeforeTheFirstLogin` are expected to fail.
