# K108: A corrected window held the escrow of all later chains

**Found by** a tester, which is a model, in plain use.

**Symptom.** After a redemption window of 2400h was corrected to 24h, no later chain between the same two shards was sealed for 100 days, and statements printed a false release time.

**Cause.** A seal covers all earlier chains, so epochs were sealed strictly in order.

**Fix.** From ledger version 4, the payee's shard closes the chains of an epoch that is due behind a longer one, each at its high-water mark, and remembers the range so that they answer `expired`.
Dropping an earlier epoch that has no open chain would not do: one abandoned chain, which is the usual case, would still hold all later ones.

**Cost.** Each abandoned chain of such an epoch takes one settlement item. A shard examines up to 16,384 chains a second for each payer's shard.

**Test.** `TestChainIsSettledByItsOwnWindowsBehindALongerOne`.
