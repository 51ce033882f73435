# K181: a step of the clock made a page announce the end of premium

A review by a model suggested it after the fix of K153, and a test in Chromium then showed it.

**How it showed.** After the device's clock was set 2 hours forward, the player page said that premium had ended, and dropped the chosen quality. The next quote restored the entitlement, but not the choice.

**Cause.** `chunkpay.entitlement` used the new clock with the old offset until the ledger had replied. Any page that reads it, and the limit of automatic quality, saw an end.

**Fix.** Each read of the remaining time first looks for a step. The entitlement then lasts for what it had left, up to 90 s, and the ledger's reply extends or ends it.

**Cost.** A suspension can look like a step, so an entitlement that ended during one shows until the first reply, or for at most 90 s.

**Tests.** "keeps premium and the chosen quality ..." in `web/test/status.test.js`, and `web/test/clock.test.js`.
