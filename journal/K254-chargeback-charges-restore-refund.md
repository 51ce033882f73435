# K254: A chargeback charged tokens that a restore had refunded

**Found by** a tester, which is a model, on real processes. It was a regression of [K242](K242-restore-refund-becomes-earnings.md), and was never released.

**Symptom.** A restore refunded a chain of 40,000, and billing then corrected the whole deposit, or renewed the allowance. The chargeback of that deposit took 40,000 more.

**Cause.** The billing history kept the tokens as use, and listed the refund as an unrelated addition. The correction or the top-up absorbed the addition, which left the use unpaid.

**Fix.** The refund removes its use from the history. The restore counts the payer's billing records since that use, because removing the latest use would leave the tokens with the wrong deposit. No format changes.

**What remains.** If a top-up between the settlement and the archive's end has already replaced the tokens, their refund raises the allowance above the level, and stays an addition. If a later top-up, lowering or correction absorbs it,
the chargeback of the earlier top-up still charges the tokens. Removing the use there too would leave the refund with an account whose top-ups were all charged back, so that was not done.

**Tests.** `TestChargebackChargesNoTokensThatARestoreRefunded` and `TestRefundOfARestoreFindsItsUseBehindOtherRecords`. No test depends on the search for the use ending at a top-up. The tester's script passes for cash and for allowance. `TestChargebackChargesNoRefundedTokensThatATopUpHadReplaced` is expected to fail.
