# K238: `ShardUnserved` did not fire when every broker was down

**Found by** a tester (a model), with Prometheus and real processes. The critical alert fired with two brokers down, and resolved when the third died.

**Cause.** Both of its series come from the brokers.

**Fix.** It also fires when the series is absent, as `NoGateway` and `ArchiveBehind` do. The other alerts on brokers' series describe conditions that this one supersedes.

**Test.** The last case of `deploy/alerts_test.yml` failed before the fix. The tester's script passes.
