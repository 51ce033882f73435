# K3: lost tokens were not reported, and credited ones were reported as lost

Known from a review by a model. Testers (models) showed four forms on real processes.

| Form | Cause | Fix |
| --- | --- | --- |
| A stored redemption had left but was never executed. Its `expired` counted as credited | The client guessed from whether it had sent the token | `expired` is a third outcome, unknown |
| The payer had submitted the tokens of a killed uploader. Their `expired` counted as lost | The same guess | The same |
| A copy of the wallet finalized a chain while an interim redemption was in flight | `already_final` acknowledged only a redemption that was final when it left | It acknowledges a claim that is final when the reply arrives |
| `mobile.Session.Open` discarded the loss of the previous title | Only one call returns each loss | `Close` returns it, and `Lost` covers the session |

The ledger frees a sealed chain's row, so it cannot say how far that chain was redeemed, and a payer may submit any token. The refusal therefore does not say whether an
expired token was credited. Keeping the rows would make the ledger grow without a bound. `Stats.CreditUnknown`, `ErrEarningsUnknown` and `unknown` in the statistics report it,
and "lost" is now always certain. `Handlers.Refused` is called in the same cases as before, so an ordinary closed page causes no error at the next visit.

**The first fix called every expired token unknown,** which was a weaker promise. That the client never sent a token proves nothing, as the second form shows. But `Balance.Earned` is the sum of all that an account was
ever credited, and the refusal comes with it. Each claim now keeps the part of that sum that cannot include its tokens: the value when its chain was accepted, and all credit that was acknowledged since. Only as many tokens as the
rest could pay for are unknown, and the others are lost. Unknown remains where another device, a payer or an unanswered redemption has credited the account meanwhile.
A payer that redeems tokens before it shows their chain can have those gifts called lost if they then expire. An honest one never does.

**Cost.** A program that treats only `ErrEarningsLost` as a refusal must also handle `ErrEarningsUnknown`. Version 4 of the wallet has 8 more bytes for each claim. It is written only if a claim needs them.

**Tests.** `TestOnlyACertainLossIsReportedAsLost`, `TestChainThatACopyHasFinalizedIsNotLost` and `TestEveryAcceptedTokenIsCreditedOrReported`.
`TestExpiredTokensAreLostUnlessTheEarningsHaveGrown` and `TestTokensThatATwinClaimHasRedeemedAreNotLost` cover the second fix. The seeded test now also requires a report for each chain, and passed on 400 seeds.
`TestExpiredTokensAreReported` and `TestLateReturnAfterAClosedPageReportsNoLoss` asserted the two guesses, and now expect the unknown outcome, since their refusals have no balance.
The reproductions of all four forms pass unchanged.

**In 0.6.0,** [absolute indexes](../decisions/absolute-indexes.md) replace the comparison with `Balance.Earned`, which a restore could defeat. Expired tokens are therefore unknown again, and only a stated index or a false token proves a loss.
