# K124: `watch` did not start on a read-only disk

Found by a tester (a model), with an account's first run on a read-only file system. `mobile.Start` had the same code.

**Cause.** A failure to create the account's directory ended the start, before the wallet and the cache could fall back.

**Fix.** That error is left to them. The cache is in memory, and tokens that can be neither redeemed nor saved are reported as unknown.

**Test.** `TestWatchStartsWithoutAWritableDirectory`.
