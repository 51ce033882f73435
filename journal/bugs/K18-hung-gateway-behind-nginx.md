# K18: behind nginx, a hung gateway held viewers for minutes

A tester, which is a model, found it on 0.4.0. With one of two gateways paused, 6 of its 12 clients needed 40 to over 88 s for a request.

nginx has no periodic health check, so it passed half of the clients' speculative dials to the hung host again, and they then backed off. A short timeout for the upgrade is no fix, because nginx has one setting for that wait and for an idle WebSocket,
and a viewer may wait minutes for its admission.

`deploy/nginx.conf` now sends a `HEAD` request before each request, and passes that request to the host that has answered. `deploy/Caddyfile` had the same gap, and now checks twice a second. Both use every host if all fail their checks.
Each request through nginx costs the gateways one more plain connection, and waits 0.6 s if its check meets a hung host.

The first fix caused [a regression](K155-nginx-rolling-restart.md).

`TestHTTPProxiesAvoidAHungHost` covers both files, and the tester's script passes behind nginx.
