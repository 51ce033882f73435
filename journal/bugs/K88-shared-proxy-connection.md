# K88: behind Caddy, one account got other accounts' logins refused

A tester, which is a model, found it on 0.4.0. One account sent 48 requests a second to `/v1/account` with upgrade headers, and 46 of 60 other accounts then got status 429 for their WebSocket upgrade.

## Cause

A gateway binds an HTTP connection to the first account that uses it, and charges that account for a later upgrade on it. A proxy reuses its upstream connections for all viewers, so other viewers' upgrades met the first account's empty budget.
The same reuse counted their requests under the first viewer's address.

## Fix

The gateway ends the connection after each response if a trusted proxy has sent plain HTTP, `X-Forwarded-For` or `Forwarded`. Each connection then carries one viewer's request.

Leaving such a connection unbound was considered. It would keep its lease while idle, and an eviction could race with the proxy's next request and fail it.

## Cost

Each request of the HTTP API through Caddy needs a new upstream connection, as it always has through `deploy/nginx.conf`. That was not timed. WebSockets and direct connections are unchanged.

## Test

`TestProxyCannotReuseTheConnectionOfAnAccount` fails without the fix, and the tester's script passes behind Caddy.
