# K250: no alert fired when no gateway reached the ledger

**Found by** a tester (a model), by reading the rules. `status` had only a warning in that state, and exited with 0, although no viewer could pay.

**Cause.** `GatewayLacksLedger` needs a host that has withdrawn, and none withdraws unless another does better.

**Fix.** `NoGateway` also fires while the ledger serves and no gateway reaches any shard, and `status` is critical then.

**Tests.** The last case of `deploy/alerts_test.yml` and a case of `TestJudgementUsesEveryAnswer` failed before the fix.
