# K237: `ShardUnserved` did not fire when every broker was down

**Found by** a tester, which is a model, with Prometheus and a real cluster. The alert fired with two brokers of three down, and resolved when the third died.

**Cause.** Both parts of its expression are series of the brokers.

**Fix.** It also fires if no broker reports that series.

**Test.** The last case of `ShardUnserved` in `deploy/alerts_test.yml`. The tester's script passes.
