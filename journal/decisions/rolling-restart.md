# A rolling restart that fails no request

## Problem

The Go client hides a restart by retrying, so no test had noticed what plain HTTP callers see. A test with callers that change server only
if they could not send, and never repeat a request, failed in 6 of 6 runs.

## Causes

| Symptom | Cause | Change |
| --- | --- | --- |
| EOF on an admin request | The admin server was closed, not drained, and only after the replicas had stopped | It drains first |
| 503 from the audit and from escrow reads | They asked the last known leader once | The broker retries them for 3 s, as it did writes |
| Not observed; found by reading | `http.Server.Shutdown` closes idle connections at once, and drops a request that a new connection has just sent | The listener closes, responses carry `Connection: close` for 300 ms, and only then `Shutdown` runs |
| Not observed; found by reading | A broker closed its routers' connections right after the handover, so a batch on its way ended as `unknown` | It answers `not_leader` for 200 ms more |
| 503 on an open, in 3 of 12 runs after all of the above | A restarted broker got its shards back before it had read the settings | It claims no shard towards gateways until its first read has ended |

The first four were made together. With the fifth, 30 of 30 runs passed, three at a time on 4 cores.

## The 300 ms were too short

With six copies of the test on 8 cores, 2 of 49 runs still failed with `EOF`, and 7 of 15 runs that restarted the gateways 16 times. The failed
requests had used connections that were idle for 500 to 670 ms, because their callers had been waiting for the other gateway. The drain now tracks
its connections. It waits until each has closed or has been idle for 3 s, which exceeds two timeouts of a ledger request, and it also waits for
TLS handshakes. A server with no such connection stops after 50 ms instead of 300. Afterwards, 0 of 24 of the longer runs failed.

## Options not taken

- Retrying `unknown` in the gateway, for the reason in [unknown-outcomes.md](unknown-outcomes.md): the second answer can be untrue of the request.
- `SetKeepAlivesEnabled(false)` instead of the header. It closes idle connections immediately, which is the race to avoid.
- A goodbye packet instead of the 200 ms. It would be exact, but a router of the previous release treats an unknown packet as an error.
- Withholding claims until the settings are really read. If shard 0 is down, that would stop redemptions on all other shards too.

## Across releases

A cluster created by the previous release went to this one, back, and forward again under `bench` at 6,000 viewers, with the previous
release's clients, command line and backup. There was no violation, and none of 574 deposits failed. The strict test does fail against the
previous release, with that release's own 503s.
