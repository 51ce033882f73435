# K214: A second expiry lets expired promo pay for later chains

**Found by** a tester, which is a model, in plain use. **It is not fixed.**

**Symptom.** Promo expired while it was in escrow, and a later chain was opened. A second deposit expired before either settled. The first chain was refunded and the second used, yet none of the first deposit was taken.
The account gains promo only, and at most what was in escrow at the first date.

**Cause.** An account has one tag for later chains. The second expiry must wait for the later chain, so it clears that tag for both.

**Why it is open.** Keeping the tag would take the second deposit from permanent promo although the later chain had spent it, which errs against the account. A fix needs a tag for each lot,
as does the rest of [K185](K185-correction-takes-later-deposit.md). There was no time to build and test that.

**Test.** `TestSecondExpiryLetsNoExpiredPromoPayForALaterChain` is expected to fail.
