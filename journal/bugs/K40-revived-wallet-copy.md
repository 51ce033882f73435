# K40: a browser crash replaced the wallet with an old copy

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** An uploader reloaded once, earned 2,340 micro-credits, and its browser was killed 5 s after the last token. The next visit redeemed
nothing, and reported nothing.

**Cause.** The copy that a closing page writes to localStorage always superseded IndexedDB, until it was removed. Chromium commits that removal up to
a minute later, so the crash revived the copy.

**Fix.** Each save has a revision, and the higher one is current. IndexedDB stores it in the same transaction as the wallet. Both revisions are under
keys that release 0.4 ignores, so its open tabs keep working. A copy that 0.4 wrote has no revision, so it cannot be ordered: both copies then become
wallets, and both are settled.

**Rejected.** Merging the copies would revive a spend that was reported as not made. A new object store needs a new database version, which an open
tab of 0.4 blocks.

**Cost.** Each save writes one more small record.

**Tests.** "a copy in localStorage ..." in `web/test/wallet.test.js`, for a copy of either release.
