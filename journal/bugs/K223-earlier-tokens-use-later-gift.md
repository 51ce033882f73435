# K223: tokens from before an expiring gift use it up

**Found by** a tester (a model), in plain use. Release 0.4.0 has it too.

**Symptom.** Permanent promo is redeemed in an open chain. A gift with an expiry follows, and the chain closes. None of the gift expires. The account gains promo only, and at most what was in escrow.

**Cause.** `recordSettlement` reduces every expiring deposit, also one that is later than the chain.

**Fix.** The ledger [counts tokens at their chain's open](../decisions/tokens-count-at-the-open.md). A gift is then used only by later chains.

**Test.** `TestTokensFromBeforeAGiftDoNotUseIt`.
