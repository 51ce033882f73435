# K130: closing the terminal ended `watch` like a crash

Found by a tester (a model): after SIGHUP, nothing was redeemed, and the payer's chain stayed in escrow.

**Cause.** Only SIGINT and SIGTERM started an orderly stop.

**Fix.** `watch` and `seed` also stop in order on SIGHUP, unless they were started with it ignored, as by `nohup`.

**Test.** `TestWatchStopsInOrderWhenItsTerminalCloses`.
