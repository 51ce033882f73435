# K254: A chargeback charged tokens that a restore had refunded

Replaced by [A restore changes no account](../decisions/restore-changes-no-account.md).

**Found by** a tester, which is a model, on real processes. It was a regression of [K242](K242-restore-refund-becomes-earnings.md), and was never released.

**Symptom.** A restore refunded a chain of 40,000, and billing then corrected the whole deposit, or renewed the allowance. The chargeback of that deposit took 40,000 more.

**Cause.** The billing history kept the tokens as use, and listed the refund as an unrelated addition. The correction or the top-up absorbed the addition, which left the use unpaid.

**Fix.** The refund removes its use from the history. The restore counts the payer's billing records since that use, because removing the latest use would leave the tokens with the wrong deposit.

**Second symptom.** If a top-up between the settlement and the archive's end had already replaced the tokens, their refund raised the allowance above the level, and stayed an addition. If a later top-up, lowering or correction absorbed it,
the chargeback of the earlier top-up still charged the tokens. Removing the use there too would leave the refund with an account whose top-ups were all charged back.

**Second fix.** Such a refund is a new kind of record, which names the use of its tokens. In a replay, it cancels what the deposits have not covered of that use, and adds the rest.
A seeded test showed that the use can lie before a level which did not count it, and that two refunds must not name the same use. The search allows for both.

**Tests.** `TestChargebackChargesNoTokensThatARestoreRefunded` and `TestRefundOfARestoreFindsItsUseBehindOtherRecords` show the first fix. `TestChargebackChargesNoRefundedTokensThatATopUpHadReplaced` and
`TestSeededRestoresKeepEachRangeAndTakeEachDepositOnce` failed before the second. `TestRefundOfARestoreUndoesTheUseBehindTheTopUpThatCountedIt` fails if the search for the use passes a top-up, and
`TestHistoryKeepsItsDepositsWhenItDropsTheUseOfARefund` if a dropped record changes the replay. Both testers' scripts pass.
