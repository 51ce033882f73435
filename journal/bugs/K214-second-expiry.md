# K214: A second expiry lets expired promo pay for later chains

**Found by** a tester, which is a model, in plain use.

**Symptom.** Promo expired while it was in escrow, and a later chain was opened. A second deposit expired before either settled. The first chain was refunded and the second used, yet none of the first deposit was taken.
The account gains promo only, and at most what was in escrow at the first date.

**Cause.** An account has one tag for later chains. The second expiry must wait for the later chain, so it clears that tag for both.

**Fix.** The ledger [counts tokens at their chain's open](../decisions/tokens-count-at-the-open.md). Each expiry sees exactly the chains before its date.

**Test.** `TestSecondExpiryLetsNoExpiredPromoPayForALaterChain`.
