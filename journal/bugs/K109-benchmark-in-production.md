# K109: a benchmark without --dir deposits into production

**Found by** a tester (a model). The manual has the operator export `CHUNKPAY_DIR`, and says that a benchmark without `--dir` starts its own cluster. Together, `chunkpay bench ledger` raised production's
liability from 1,000 to 3.4 trillion micro-credits, with exit status 0.

**Cause.** A variable sets its flag as if it were on the command line.

**Fix.** `bench`, `bench ledger` and `sim` ignore `CHUNKPAY_DIR`, and say so. `bench sample` only reads, and still uses it. `demo` always starts its own cluster.

**Test.** `TestBenchmarksLeaveTheClusterOfTheEnvironmentAlone`. The tester's `bench-deposits-into-production.sh` exits with 0.
