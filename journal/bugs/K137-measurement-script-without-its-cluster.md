# K137: measure-overload.sh measures a second cluster

**Found by** a tester (a model). The script gave its pinned brokers to `bench ledger` in `CHUNKPAY_DIR`, which the fix of [K109](K109-benchmark-in-production.md) ignores.

**Fix.** It passes `--dir`. No other script runs a benchmark with that variable set.

**Test.** `TestScriptsNameTheClusterOfTheirBenchmarks`. The tester's `measure-overload-ignores-its-cluster.sh` exits with 0.
