# K45: dash.js stopped for good when premium expired

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** 10 of 20 viewers with segments of 1 s requested a premium segment just after the expiry, got 403 four times, and stopped.

**Cause.** The page stopped sending the entitlement at its expiry, but lowered the quality limit up to 1 s later. dash.js repeats a refused request,
and never chooses again. A request that waited for peers could also reach the origin long after it was made.

**Fix.** The limit falls 10 s before the expiry, by the service's clock ([K44](K44-page-fast-clock.md)), and a premium request stops waiting for peers
by then. The entitlement is sent until it ends.

**Cost.** Automatic quality loads no premium segment in the last 10 s of an entitlement. What is buffered still plays.

**Tests.** "ends without a refused request" in `web/test/entitlement.test.js`, also with a slow clock.
