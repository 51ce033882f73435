# K223: tokens from before an expiring gift use it up

**Found by** a tester (a model), in plain use. Release 0.4.0 has it too. **It is not fixed.**

**Symptom.** Permanent promo is redeemed in an open chain. A gift with an expiry follows, and the chain closes. None of the gift expires. The account gains promo only, and at most what was in escrow.

**Cause.** `recordSettlement` reduces every expiring deposit, also one that is later than the chain.

**Why it is open.** It was found too late for a tested fix. Each deposit must know which chains precede it, as for [K214](K214-second-expiry.md).

**Test.** `TestTokensFromBeforeAGiftDoNotUseIt` is expected to fail.
