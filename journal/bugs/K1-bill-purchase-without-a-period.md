# K1: A bill purchase without `bill_period` charged twice for one quote

**Found by** a review by a model. A tester, which is a model, then showed it on real processes.

**Symptom.** After a period close, a second click with the old quote paid again, if another device had read a new quote or the leader had changed.

**Cause.** `bill_spent` returns to 0 in each period, so the old and the new quote are equal but for the period. For a purchase without one, the leader guessed it from a table in its memory.

**Fix.** No guess can be right, so ledger version 4 refuses such a purchase with `invalid_argument`, and the table is gone. The ledger decides, and not the gateway, because a retry
of a purchase from before the upgrade must still get its first outcome. While a shard is at version 3, an upgraded leader answers `unavailable`.

**Cost.** Viewers of 0.3.0, and pages that omit the field, can no longer use `purchase` for the bill.

**Tests.** `TestBillPurchaseWithoutAPeriodIsRefusedUnlessItIsARetry` and `TestBillingRefusesStaleAndMistypedRequests`. The script `k1-bill-quote-pays-twice.sh` needed the first purchase without
the field to succeed. Its port requires that purchase to be refused without a charge, then pays with the field, and requires both forms of the old quote to be refused after the close.
