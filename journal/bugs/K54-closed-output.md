# K54: `watch` and `seed` died of SIGPIPE

Found by a tester (a model), with `chunkpay watch --json | head -n 1`.

**Cause.** Go ends a process that writes to a closed standard output, unless it handles the signal.

**Fix.** Both commands ignore SIGPIPE. They play or seed on, redeem at their end, and then exit with status 1 because their output was incomplete.

**Test.** `TestWatchSurvivesAClosedOutput`.
