# K213: After a debtor's top-up, a correction and a chargeback took the same allowance

**Found by** the seeded test that was written for [K185](K185-correction-takes-later-deposit.md), in 1 of 100,000 accounts. No release had it.

**Symptom.** A debtor with allowance in escrow was topped up, and a correction took 10. The chargebacks of both top-ups then took their full amounts, so the account owed 10 more than it had used.

**Cause.** Such a top-up ignores the escrow, whose refund repays debt. The history stored that as a use before the top-up and an addition after it. A replay without the first deposit kept the addition, which absorbed the correction.

**Fix.** One record before the top-up names that escrow, and a replay ignores only as much of it as the deposits then hold.

**Tests.** `TestCorrectionAfterADebtorsTopUpIsNotChargedBackAgain` and `TestChargebacksOfAllDepositsLeaveEarningsLessUse`.
