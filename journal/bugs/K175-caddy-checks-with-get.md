# K175: Caddy's check passed on a gateway that is not ready

**Found by** a review (a model) of `deploy/Caddyfile`.

**Cause.** Only `HEAD /v1/directory` reports readiness, because a viewer's `GET` should name the other gateways in any state. Caddy 2.6 checks only with `GET`.
A host that has withdrawn refuses connections, so Caddy did avoid that. It kept sending viewers to one that lacked the login keys or was draining, and still accepted connections.
A gateway also counted each check as a join, which took the place of a viewer in its guaranteed rate.

**Fix.** `GET /v1/directory?health` is treated like `HEAD`, and the file uses it. A gateway of 0.4.0 ignores the query.

**Tests.** `TestHTTPProxiesAvoidAHungHost` has a host that is not ready behind real Caddy and nginx. `TestGatewayWithoutLoginKeysIsNotReady` and `TestThrottlingDelaysProxiedViewersButNoHealthCheck` have the new request. All three fail without the fix.
