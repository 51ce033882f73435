# K185: A pending correction was taken from a later deposit

**Found by** a tester, which is a model, in plain use.

**Symptom.** A correction waited for 100,000 in a chain whose payee had redeemed all but 100. The viewer paid in 500,000, and the correction took its 100,000 from that at once.
Had the chain settled first, 99,900 would have been a shortfall. An allowance that was bought after a cancellation lost the same way.

**Cause.** A lot took any deposits beyond the escrow, whenever they had been made.

**First fix.** From ledger version 4, a waiting correction takes only the refunds of the chains that preceded it. What those can no longer refund is its shortfall. Chains of allowance
now get the tag of later chains too, because a later top-up can fund one while a lot waits. A chargeback still takes from a later deposit, since the account owes it either way.

If a second correction has to wait for a later chain, all open chains count as earlier than both, as they already did for promo.

**Failed attempt.** Limiting the lot to the refund alone lost a correction whose deposits had been refunded by one chain while earnings paid for a spend. Tokens that are charged to other credit count as refunded.

The first version of the fix also overcharged in 9 of 1,500 seeds of the model. With two waiting corrections, the first one's shortfall was entered in the billing history while the second still seemed to await its
amount, so that amount counted as used twice. Shortfalls are now entered after all lots are final. `TestChargebacksOfAllDepositsLeaveEarningsLessUse` found 13 such accounts in 100,000.

A tester of the fix, which is a model, found that it made a later expiring gift permanent: the tokens were the correction's shortfall, and also lowered the gift. They now count once.

**Final fix.** That tester also showed two cases in which a later deposit still paid. The chain may hold earnings beside the corrected deposit, and the correction then takes their refund. Or a second correction has made
all chains earlier. The ledger now [counts tokens at their chain's open](../decisions/tokens-count-at-the-open.md), which replaces the tags and the limit.
See `TestCorrectionTakesNoRefundOfEarningsAfterALaterDeposit` and `TestFirstOfTwoWaitingCorrectionsTakesNoRefundOfALaterChain`.

**Tests.** `TestGiftAfterAWaitingCorrectionStillExpires`, `TestWaitingCorrectionTakesNoLaterDeposit`, for each class and with a later chain, and `TestSecondCorrectionAwaitsTheChainOfALaterDeposit`.
