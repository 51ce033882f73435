# K255: Beyond 256 billing operations, earnings paid both a chain and an invoice

**Found by** a tester, which is a model, on real processes. It came with [counting tokens at the open](tokens-count-at-the-open.md), and was never released.

**Symptom.** Earnings of 900 were in escrow during a mistaken deposit, 254 other deposits, its correction and two more deposits. An invoice then received 900 of deposited cash.

**Cause.** A full timeline moves its open chains behind its oldest operation. The replay then let the chain use a deposit that a later correction had already taken, and so showed earnings that the account lacked.
The expiry of a gift had the same mistake, after which a correction took earned promo.

**Fix.** In a replay, a correction or an expiry keeps what it has taken, and the tokens use the account's other credit. The billing history loses that use, so that a chargeback does not take the deposit again.

**What remains.** Another tester (a model) showed that the move can raise a chargeback which had answered 0 with nothing pending. Without the disputed deposit, the replay lets an earlier correction take the deposit that funded the chain,
whose tokens then become debt. No fix has been tried. A chargeback could be capped at the most that it has announced. `TestLongTimelineRaisesNoChargebackThatHasEnded` is expected to fail.

**Tests.** `TestLongTimelineUsesEarningsAndCorrectedDepositsOnce` and `TestLongTimelineUsesNoGiftThatHasExpired`. The tester's script passes.
