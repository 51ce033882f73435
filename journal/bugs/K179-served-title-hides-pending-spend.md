# K179: a title that a Seeder served hid a pending spend

Found by a tester (a model), with Chromium against the unchanged package. It is a remainder of K152.

**How it showed.** One tab had closed a title, which its `Seeder` kept serving. Another tab closed during a purchase. The first completed it unseen, the next title accepted a repeat without a quote, and the account was charged twice.

**Cause.** A connection counted as active for as long as it had a user, and a served title stays its user for up to 15 minutes. So it took the wallet, and reported to a closed `Chunkpay`.

**Fix.** A connection takes wallets with a spend only while its title is open, and frees them when that closes. A title whose own spend is pending is not handed to the `Seeder`, so that the next title gets that connection and reports the spend.

**Test.** "a tab that serves a closed title leaves the payment ..." in `web/test/wallet.test.js`. The tester's script now sees the report.
