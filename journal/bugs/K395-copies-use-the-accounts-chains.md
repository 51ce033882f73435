# K395: copies of a logged header keep an account from opening chains

**Found by** a reviewer (a model), before the sealed login was released.

**Cause.** A gateway has a separate budget for unproven joins, but the broker charged each one to the account's limit on chains, also if the ledger then found it a duplicate.
One gateway process admits 8 copies at once and 12 a minute, each of up to 4 chains. By those limits, copies on eight processes use up the burst of 240, and copies on three exceed the rate of 2 a second until the token expires.

**Fix.** A gateway sends such a join as `wire.OpenUnproven`, which the broker charges to a budget of its own. If the broker refuses it for that budget, or has release 0.5.0, the gateway repeats it as an ordinary join after the `Proof`.

**Not chosen.** Refunding duplicates would let any account fill the log with them. One budget for all repeated joins would let copies block the viewer's own retry.

**Tests.** `TestUnprovenJoinsUseNoneOfTheAccountsChains` and `TestJoinThatABrokerRefusesAsUnprovenFollowsTheProof`.
