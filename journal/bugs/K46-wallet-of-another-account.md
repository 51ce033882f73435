# K46: another account's login disabled an account in a browser

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** A tab for alice logged in as bob once. In each later visit, alice did not connect, and got no error.

**Cause.** The wallet was stored under the page's name for the account, and bound to the first login. Each later page adopted it as its own, and its
client stopped at alice's login without telling the page.

**Fix.** A connection always starts a new wallet, and takes only the tokens of the others, so no stored wallet can stop it. A wallet that turns out to
be another account's moves to a key that the pages of all accounts try, so its owner redeems it. If a renewed login is of another account, the page
reports `wallet_unavailable`, and the next title opens a new connection.

**Rejected.** Replacing the wallet after the refusal would have needed a new session in the middle of a title.

**A pending spend.** At first, the spend of a moved wallet was never repeated, and any page deleted it. A wallet records the account of its login, so a page now compares that with its own login's.
It resumes and reports the spend if they are equal, and otherwise leaves the wallet.

**Tests.** Three tests in `web/test/wallet.test.js`: tokens and a payment under the name of another account, and a renewed login of another account.
