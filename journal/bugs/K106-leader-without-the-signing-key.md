# K106: a broker without the signing key takes shards and refuses their payments

**Found by** a tester (a model), who put back a copy of a broker's directory from before a key rotation. The broker caught up, led a third of the shards, and answered `unknown_key` to their opens and
redemptions, while `status` and `/readyz` were green.

**Cause.** A missing key counted neither for leadership nor for readiness.

**Fix.** A broker that lacks the active key is degraded, so it hands its shards over, and it is not ready, which `status` reports with the reason.

A later tester's lead showed the same for an earlier key that is still published, whose tokens would expire behind `unknown_key`. That degrades a broker too, but only if another has the key, so that its deletion everywhere
does not end all handovers. `TestBrokerWithoutAnEarlierPublishedKeyLeadsNoShard` shows it.

**A failed attempt.** Counting the key among the missing files also kept the rebuilt replica from being promoted, which left the shard with two voters. A replica needs no key to vote.

**Test.** `TestBrokerWithoutTheSigningKeyLeadsNoShard`. The tester's `rolled-back-broker-lacks-key.sh` waits for that broker to lead again, which is the bug. A copy that omits this one wait exits with 0.
