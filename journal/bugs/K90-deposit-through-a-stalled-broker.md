# K90: deposits through a broker with a stalled disk fail

**Found by** a tester (a model). While a follower's disk was full or hung, and references had spilled twice since, every deposit through its admin address ended with 504, although the shard served.

**Cause.** The broker looked the references up in its own lagging replica. That succeeded, so it asked no other, and the ledger refused the answer in every retry because it covered too few spills.

**Fix.** A replica that waits, which since [K87](K87-health-without-progress.md) includes one that lags by 2 s, answers no lookup. The broker then asks the leader.

**Test.** `TestDepositThroughABrokerWhoseReplicaLags`. `deposit-through-stalled-broker.sh` exits with 0.
