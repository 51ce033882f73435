# K6: A chargeback took too much beyond 4 top-ups or 255 corrections

**Found by** a review by a model. A tester, which is a model, then showed it on real processes.

**Symptom.** With weekly top-ups, the chargeback of an unused week took a later week's allowance. After 256 corrections, a refunded deposit was taken again.

**Cause.** The list of top-ups had four elements, and a deposit knew its position among the corrections modulo 256. Beyond both, the ledger assumed that nothing had happened.

**Fix.** The history of [K58](K58-chargeback-amounts.md) holds 120 days, up to 1,024 operations. It sums what dropped operations can have taken or paid for again. The chargeback of an older
deposit leaves that much, and reports it as a shortfall. The lists of version 3 are now read in the account's favour too.

**Cost.** Beyond the history, a chargeback can take less than it should. Memory is finite, so some limit remains.

**Tests.** `TestChargebackIsExactAfterManyTopUpsAndCorrections`, `TestChargebackOfADroppedRecordTakesLessAndReportsTheRest` and `TestChargebackOfADepositFromVersion3`.
