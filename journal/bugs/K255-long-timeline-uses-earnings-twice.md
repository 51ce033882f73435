# K255: Beyond 256 billing operations, earnings paid both a chain and an invoice

**Found by** a tester, which is a model, on real processes. It came with [counting tokens at the open](../decisions/tokens-count-at-the-open.md), and was never released.

**Symptom.** Earnings of 900 were in escrow during a mistaken deposit, 254 other deposits, its correction and two more deposits. An invoice then received 900 of deposited cash.

**Cause.** A full timeline moves its open chains behind its oldest operation. The replay then let the chain use a deposit that a later correction had already taken, and so showed earnings that the account lacked.
The expiry of a gift had the same mistake, after which a correction took earned promo.

**Fix.** In a replay, a correction or an expiry keeps what it has taken, and the tokens use the account's other credit. The billing history loses that use, so that a chargeback does not take the deposit again.

**Second symptom.** Another tester (a model) showed that the move can raise a chargeback which had answered 0 with nothing pending. Without the disputed deposit, the replay let an earlier correction take the deposit that funded the chain,
whose tokens then became debt. A chargeback that was sent after the move had the same mistake, so a cap at the announced amount alone would not have been enough.

**Second fix.** It has three parts.

- The billing history records the escrow that such a correction has left, and every replay leaves it too. The history does not say which deposit funded the chain, so this errs in the account's favour, and the chargeback reports the difference as `shortfall`.
- A move holds each chargeback of the timeline between what it has taken and the most that it has announced. What the replay finds beyond that is `shortfall`.
- If the replay then gives less than the chargeback has taken, later chargebacks charge that much less use. Without this part, 5 of 30,000 seeded histories took a deposit twice. Dropping the recorded escrow in that case did not help, because the move past a deposit has the same effect.

**Measured.** In 9,000 seeded histories with a full timeline, 15 results left their announced range before the fix, and none with the first two parts. The move itself stays, as the manual states it: tokens can count against a later deposit than the one that funded them,
so a total can differ from that of an unbounded timeline. That was against the account in 62 comparisons before the fix, and in 3 with the first two parts.

**Cost.** A billing history takes 8 bytes more, and a chargeback replays it twice more. The snapshot of version 4 changes, which was never released.

**Tests.** `TestLongTimelineUsesEarningsAndCorrectedDepositsOnce` and `TestLongTimelineUsesNoGiftThatHasExpired` show the first fix. `TestLongTimelineRaisesNoChargebackThatHasEnded`, `TestChargebackAfterALongTimelineChargesNoTokensOfAnotherDeposit`,
`TestLongTimelineHoldsAChargebackToItsPendingAmount`, `TestLongTimelineTakesNoDepositTwiceInTwoChargebacks` and `TestSeededLongTimelinesKeepTheirRangesAndTakeEachDepositOnce` show the second. Both testers' scripts pass.
