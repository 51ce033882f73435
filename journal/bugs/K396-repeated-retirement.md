# K396: a payee can use up its payer's budget by repeating a retirement

**Found by** a reviewer (a model), before deferred releases were released.

**Cause.** Each `RetireHandles` made the gateway cancel all the releases that were deferred for its sender, and each cancellation is charged to the payer. A frame with 20 retirements cost the payer 20 ledger requests for one release.

**Fix.** The gateway cancels each deferred release once. `TestRepeatedRetirementCancelsEachReleaseOnce` covers it.

Releases [no longer wait](../decisions/one-segment.md#deferred-releases-were-withdrawn) at the gateway, so that code and its test are now only in `experiments/deferredreleases`.
