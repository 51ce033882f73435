# K41: a page did not redeem the wallets of closed tabs after an outage

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** Two tabs earned during an outage, and closed. A third opened 25 s before its end, and redeemed only one of the two wallets.

**Cause.** A page tried each free wallet once for each title, for 20 s. One damaged wallet also ended the pass. A `Seeder` never tried, and nothing
noticed a tab that closed later.

**Fix.** `WalletDrainer` owns every free wallet. It looks for them at each login, at each title, on `redeem()` and about once a minute, and keeps each
locked until it is settled. A connection adopts their tokens into its own wallet, which needs no further login. A `Seeder`, which has no lasting
connection, redeems them on one of their own. A damaged wallet is reported once, and left as it is.

**Rejected.** The first version redeemed every wallet on a connection of its own. Most uploaders close with an unacknowledged last frame, so that
would have doubled their logins.

**Cost.** One read of IndexedDB about each minute.

**Tests.** Three tests in `web/test/wallet.test.js`: an outage beside a damaged wallet, a tab that closes later, and a page with only a `Seeder`.
