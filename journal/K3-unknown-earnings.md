# K3: lost tokens were not reported, and credited ones were reported as lost

Known from a review by a model. Testers (models) showed four forms on real processes.

| Form | Cause | Fix |
| --- | --- | --- |
| A stored redemption had left but was never executed. Its `expired` counted as credited | The client guessed from whether it had sent the token | `expired` is a third outcome, unknown |
| The payer had submitted the tokens of a killed uploader. Their `expired` counted as lost | The same guess | The same |
| A copy of the wallet finalized a chain while an interim redemption was in flight | `already_final` acknowledged only a redemption that was final when it left | It acknowledges a claim that is final when the reply arrives |
| `mobile.Session.Open` discarded the loss of the previous title | Only one call returns each loss | `Close` returns it, and `Lost` covers the session |

The ledger frees a sealed chain's row, so it cannot say how far that chain was redeemed, and a payer may submit any token. No client can therefore know whether an
expired token was credited. Keeping the rows would make the ledger grow without a bound. `Stats.CreditUnknown`, `ErrEarningsUnknown` and `unknown` in the statistics report it,
and "lost" is now always certain. `Handlers.Refused` is called in the same cases as before, so an ordinary closed page causes no error at the next visit.

**Cost.** A program that treats only `ErrEarningsLost` as a refusal must also handle `ErrEarningsUnknown`.

**Tests.** `TestOnlyACertainLossIsReportedAsLost`, `TestChainThatACopyHasFinalizedIsNotLost` and `TestEveryAcceptedTokenIsCreditedOrReported`.
`TestExpiredTokensAreReported` and `TestLateReturnAfterAClosedPageReportsNoLoss` asserted the two guesses, and now expect the unknown outcome.
The reproduction of the first form required credited plus lost to equal the earnings. It now adds `Unknown`, and is otherwise unchanged.
