# K155: behind nginx, a rolling restart failed requests with status 502

A tester, which is a model, found it in [the fix of K18](K18-hung-gateway-behind-nginx.md). In 16 restarts, 21 to 37 requests failed.

nginx passed each request to the one host that had answered its check, and so had no other to try if that host stopped in between. Such a request now goes to the pool, unless it is a `POST` that a host has received, which may have had its effect.

`TestNginxLeavesAHostThatStopsAfterItsCheck` covers it, and the tester's script passes.
