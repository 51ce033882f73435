# K51: every purchase failed once the browser had closed the database

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** After the site's data was cleared under an open page, 3 of 3 purchases failed with `InvalidStateError`, also in the next title.

**Cause.** The storage never opened its database again, and a failed save was only logged.

**Fix.** It opens the database again after the browser has closed it, and yields to a page that deletes it. The first of each series of failed saves
is reported as `wallet_unavailable`.

**Tests.** "a purchase succeeds after the site's data was cleared" in `web/test/wallet.test.js`.
