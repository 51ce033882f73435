# K251: After a top-up that counted open chains, a chargeback took too much

**Found by** `TestPartlyRedeemedChainIsWithinTheBoundsOfTheOracle`, in a run of 1,500 seeds. It was a regression of [counting tokens at the open](../decisions/tokens-count-at-the-open.md), and was never released.

**Symptom.** A top-up or a lowering found a chain of allowance open, and another chargeback or an upward adjustment lay between the two. The chargeback of an earlier top-up then charged tokens that the later one had paid for.

**Cause.** The tokens that a level has counted move behind it in the billing history. The ledger moved the latest use instead of those tokens, and nothing if an earlier chargeback had left that use uncovered.
The new oracle had the same simplification, so only the older test, which tries every time of use, could see it.

**Fix.** A level's step records where the tokens of the chains that it found open lie in the history. Use that earlier chargebacks have charged is removed first.

**Tests.** `TestTopUpPaysForTheTokensThatItCountedAndNotForLaterOnes` and `TestTopUpThatCountedUsedEscrowIsPaidForAfterTwoChargebacks`. `TestPartlyRedeemedChainOverManyOperationsLeavesAtLeastTheOracle` lets the chain span five operations instead of two. With only the second
half of the fix, about 60 of its 150,000 accounts were outside the bounds. With both, none has too little.

**Several levels in one span.** An account can keep more than any single time of use would leave, because each level moves only the tokens that it has counted. That is the [rule](../../docs/finance.md#open-chains), and not an error:
`TestChainThatSpansSeveralLevelsMatchesTheOracleWithItsTokensSplit` has the case that a review found, and the oracle gives the same total with the tokens at those times. The seeded test's upper bound is a chain without tokens.
