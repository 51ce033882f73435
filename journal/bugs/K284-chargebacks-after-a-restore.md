# K284: After a restore, a chargeback exceeded its pending amount or charged refunded allowance

**Found by** a model, which extended a seeded test for [K281](K281-refund-after-a-chargeback-changes-class.md). Unit tests show all three cases on the code before K281's fix, which was later reverted. None was run on real processes.

**A chargeback took 40 after it had announced at most 30.** Each refund of a restore sets the limit of the payer's waiting chargebacks to what they have taken plus their remainder. The remainder is an upper bound that ignores
the limit, so a second refund raised the limit. A limit now only falls. `TestSecondRefundOfARestoreRaisesNoChargebackAboveItsPendingAmount` fails without that.

**A chargeback charged refunded allowance.** The search for the refunded use stopped at a top-up that had been charged back. If that top-up had not counted the chain, because a correction awaited it, the use lay before the top-up.
The search now continues. `TestRefundOfARestoreFindsItsUseBeforeATopUpThatWasChargedBack` fails without that.

**Measured.** With K281's fix still in place, of the 20,000 histories of its comparison, 10 more pass, and none that passed before fails.

**What remains.** `TestSeededRestoresKeepEachRangeAndTakeEachDepositOnce` was run with 500 seeds of 100 histories, and seed 312 fails. Two refunded chains of allowance were open across top-ups and a lowering, and the
chargebacks after the restore charge 30 of their tokens. The earlier chain had settled last, so it was refunded first, and both refunds claimed the use of the later chain. `TestChargebacksChargeNoRefundedTokensThatSpanSeveralLevels` is expected to fail.

**Attempt.** Refunding the chain with the higher sequence first passed that test and 320 seeds, and broke none of the 20,000 histories. It was discarded, because those tests lose the redemptions of one shard only.
Sequences to different shards are unrelated, so there it would replace the order of settlement with an arbitrary one. A fix needs the order in which the chains were opened, which the state does not record across shards.

## Ended in 0.6.0

[A restore changes no account](../decisions/restore-changes-no-account.md), so there is no refund whose use a chargeback must find. `TestChargebacksAfterARestoreChargeTheSettledTokensThatSpanSeveralLevels` runs the history of seed 312, and checks each step against the oracle.
