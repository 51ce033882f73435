# K142: One chargeback's pending amount was booked under another reference

**Found by** a tester, which is a model, who examined the fix of [K58](K58-chargeback-amounts.md). No release had it.

**Symptom.** A correction awaited escrow, and two deposits were charged back. After the chains had paid out, a deposit of 5,000 showed a chargeback of 35,000, and one of 30,000 showed 0. The debt was right.

**Cause.** The history remembered only its latest chargeback, and gave it all use that became known later.

**Fix.** A charged-back record keeps its amount and names its chargeback. Late use is divided by replaying the chargebacks in their order, so each gets what it would have taken had the use been known.

**Test.** `TestAwaitedUseIsBookedUnderTheChargebackOfItsDeposit`.
