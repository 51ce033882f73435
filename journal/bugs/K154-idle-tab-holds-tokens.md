# K154: a tab without a title kept the tokens of closed tabs locked

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** A tab earned during an outage and closed. Another called `Chunkpay.connect` 25 s before the outage ended. In a third, `redeem()` resolved with
none of the 1,350 micro-credits credited.

**Cause.** As in [K152](K152-idle-tab-hides-pending-spend.md), the wallet stayed locked after its attempt had timed out. A connection without a title also ignored the login.

**Fix.** Such a connection looks for wallets only at a login, when the gateway is reachable, and unlocks them after that pass.

**Cost.** None was found.

**Test.** "a tab that connects in an outage and plays nothing ..." in `web/test/wallet.test.js`.
