# K145: After the upgrade, the chargeback of a spent deposit took nothing and reported nothing

**Found by** a tester, which is a model, who examined the fix of K58.

**Symptom.** Under 0.4.0, a disputable deposit was spent and a mistaken one followed. After the upgrade and a correction of the mistake, the chargeback took 0, without a shortfall.

**Cause.** Release 0.4 kept no list of cash deposits, so the chargeback assumes that the cash left at the upgrade was its own. The correction then seems to have taken it.

**Fix.** That part is reported as `shortfall`. Taking it would charge twice in the usual case, a refund followed by a chargeback.

**What remains.** The amount is still a lower bound, and the usual case now reports a shortfall although nothing is lost. Allowance reports none: its later top-ups are listed, and only an
upward correction under 0.4.0 is not.

**No exact fix exists.** Take a disputable deposit of 100, tokens for 100 and a mistaken deposit of 100. If the tokens precede the mistake, the chargeback after its correction should take 100,
and otherwise 0. Both orders leave version 3 in the same state. Statements do not help, because they sum tokens by day.

**Tests.** `TestChargebackOfAnEarlierDepositReportsWhatALaterCorrectionMayHide`. `TestChargebackOfADepositFromVersion3IsExactInBothOrders` compares the hashes of the two states, and is expected to fail.

## The model

Testers also found that the fix of K58 had loosened the model. It again excuses a shortfall only for deposits from before version 4, and bounds chargebacks at version 3.
To exempt a chain from the check that earnings are never taken, it asked the ledger whether a correction was waiting at the chain's open. It now derives that from the requests and the events.
In 100 seeds, it exempts the same 23,637 chains of promo as the ledger did, and 257 of cash in place of 273.

Both allowances have since been narrowed.

| Allowance | Before | Now |
| --- | --- | --- |
| Corrections and chargebacks may take less than the disputable deposits | By any shortfall of a deposit from before version 4 | Only by the shortfall of a top-up that four more followed before version 4, which is the case that the manual states. A deposit of version 4 must report no shortfall |
| A later chain may spend earnings | All its tokens | No chain is exempt, since [tokens count at the open](../decisions/tokens-count-at-the-open.md) |
| Corrections and chargebacks may take more than the deposits | Without a limit after a chargeback before version 3, and by every exchange of classes after one at version 3 | Only by what an earlier version has itself exchanged, or has both corrected and charged back |

The last allowance cannot go entirely. Releases 0.2 to 0.4 do take those amounts, and their logs must replay to the same state. It is 0 for an account without a chargeback before version 4.

**Ended in 0.6.0.** The ledger still takes the certain part and reports the rest, and billing can now [state the total](../decisions/billing-states-the-total.md).
`TestStatedTotalOfADepositFromVersion3IsExactInBothOrders` asserts the exact amount and balance in both orders.
