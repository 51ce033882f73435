# K58: Chargebacks and corrections took too much, too little, or one deposit twice

**Found by** a tester, which is a model, in five cases of plain use. A review by a model stated the rule, and K6 is the same bug beyond the lists' limits.

| Symptom | Cause |
| --- | --- |
| The chargeback of a spent deposit took nothing after the correction of a later one | The corrections did not record what had been used between deposits |
| After a downgrade at renewal, the lowered part was taken again. A chargeback undid the pending part of a cancellation | Corrections and top-ups were two lists without a common order, and were deducted in turn |
| A refund and a chargeback left debt on an account that had used nothing | A correction counted cash in escrow that an earlier chargeback had already charged |
| The pending part of a correction or an expiry was lost if the viewer went on watching | Every settled chain was charged to it, also one that was opened later |

## Fix

Each local repair of the two lists that the finds suggested had a counterexample. Ledger version 4 therefore stores what the rule needs: one list of the billing operations of each
class, with the use between them. A chargeback replays it without its deposit, as [the manual](../../docs/finance.md#chargebacks-and-corrections) describes. Use is the fall of the deposits from one
operation to the next, so payments do not touch the list. The lists of version 3 no longer grow, and give a lower bound for deposits from before the upgrade.

At first, a chain that was opened while a lot waited got a tag in three spare bits of its escrow record, so that its tokens spared the lot. The ledger now [counts tokens at their chain's open](../decisions/tokens-count-at-the-open.md) instead.

## Failed attempts

- Treating charged-back cash in escrow as `pending`, like allowance, is simpler. It was dropped because the manual promises debt at once, and callers may rely on that, until K144 made it necessary. A counter
  marks the cash for which debt was recorded. It also removes the exchange for which the model's bound had been widened, and that allowance is gone from the model.
- The seeded comparison with open chains found four mistakes in the first version. A later chain used up deposits that an earlier one then needed. A refund repaid debt before the
  correction that had been waiting for it. An earlier correction gave way to a later chargeback. A deposit repaid the debt for escrow before the debt for spent credit.
- The model, at 1,500 seeds, found that the first of those repairs let a waiting correction take earnings. It had counted a new deposit that repaid debt as credit that stood in for the escrow.

## Earnings in escrow

If earnings were in escrow, a chargeback recorded debt for them, and a deposit that repaid this debt counted as used. A later correction then reported a shortfall, in the account's favour.
Since [K144](K144-chargeback-turns-allowance-into-cash.md), a chargeback of cash waits for those earnings too, which it turns into deposits for its lot. See `TestChargebackAwaitsEarningsInEscrow`.

That attempt fails if a correction is already waiting. The ledger does not know which chain holds deposits, so the correction would take the refund of the earnings, and the account would
owe the chargeback as well. See `TestWaitingCorrectionTakesNoEarningsThatAChargebackNeeds`. That case was fixed last, by counting tokens at the open.
See `TestCorrectionTakesADepositThatRepaidDebtForEscrowedEarnings`.

## Cost

A monthly subscriber with disputable deposits takes about 280 bytes after six months, where it took about 65. That is a projected 5.6 GB over all shards for 20 million. [K255](K255-long-timeline-uses-earnings-twice.md) adds 8 bytes.

## Tests

`TestAllShortSequencesMatchTheOracle` compares all 84,624 sequences of six operations that start with a deposit, from six kinds and the possible chargebacks for each class, after every step.
Three seeded tests compare longer ones: with both classes, with refunded chains, and with a partly redeemed chain. The last two passed with 150,000 accounts each.
`billinghistory_test.go` covers waiting lots, dropped records and deposits of version 3.

Long runs of the model found two more cases in which a waiting correction took earnings: after a deposit had repaid debt, and after an invoice had received earnings that
turned out to have paid for use. See `TestDepositThatRepaysDebtLetsNoWaitingCorrectionTakeEarnings` and `TestInvoiceLeavesEarningsThatMayHavePaidWhileACorrectionWaits`.

## Deposits from before the upgrade

In seeds 878 and 894 of the model, corrections and chargebacks took 0.2% and 0.7% more than the deposits. The suspect was a correction that waited for escrow, but that was a coincidence. The causes
were in the use of version 3's lists, so only deposits from before the upgrade were affected, and only after an earlier chargeback on the same account.

| Cause | Fix |
| --- | --- |
| A chargeback lowered a later top-up's `excess` also by the part that it had matched with a correction. The next deposit then seemed to be used in full, although a correction at version 4 had taken it | What earlier chargebacks have matched raises the limit of the unused part. Where that lowers the amount, it is reported as `shortfall` |
| The part that a top-up had assumed counted as matched with a correction, which kept it for the top-up's chargeback. A later adjustment then did not count | That part stays unmatched |
| The chargeback of a deposit with four later top-ups passed its amount to them, but left the adjustments as they were | It updates them too |

The first cause explains both seeds. A new seeded test of histories that span versions 2 to 4 found the other two: 60 of 50,000 accounts lost too much before the fixes, and none of 250,000 after them.
The model exempts no seed, and passed with 1,500. See `TestChargebacksOfDowngradedAndCancelledTopUpsLeaveNoDebt` and `TestChargebacksAfterAnUpgradeTakeNoMoreThanTheDeposits`.
