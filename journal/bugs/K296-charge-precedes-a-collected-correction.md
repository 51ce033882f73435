# K296: A chargeback was replayed before a correction that had already been collected

**Found by** seed 883 of the model test. Release 0.5.0 has it: the reduced history gives the same wrong amounts there.

**Symptom.** Under ledger version 3, a disputable allowance of 100 is in a chain, and a correction awaits it. After the upgrade, cash of 500 is deposited
and corrected in full. The allowance is then charged back, and the chain is redeemed. That chargeback took 0 and reported a `shortfall` of 100, and
a chargeback of the cash took 100. The true totals are 100 and 0, so stating them left a debt of 200 for tokens worth 100.

**Cause.** The correction releases the escrow that it awaits to the chargeback. Version 4 inserted that amount into the timeline as a charge, directly
after the correction, which is before every step since the upgrade. Those steps had already been collected. In the replay, the tokens now became a debt
that the cash repaid, so the correction of the cash got 400 although it had taken 500. The history listed the other 100 as use of the cash, and the
account lacked them when the charge was collected. No other code inserts a step into the past.

The first description had the order wrong. The correction of cash preceded the chargeback, and what was pending from version 3 was a correction.

**Fix.** From version 5, the inserted step takes only the refund, which is what the correction would have taken there. The redeemed part is charged in
the chargeback's own position. So no step between the two finds another account than before, and the replay of a chargeback is unchanged.

| Option | Verdict |
| --- | --- |
| Charge the whole amount in the chargeback's position | Rejected by reasoning. The steps in between would find the refund, and a correction could take it a second time |
| Never give a correction less in the replay than it has taken | Rejected by reasoning. It hides the shortfall, but the tokens still count as use of a deposit that had not paid for them |
| Withhold the refund, and charge the rest later | Chosen |

A timeline of over 256 steps moves its open chains behind its first steps. My first attempt then lowered the withheld amount, as for a correction, which
shows the refund to the later steps. With no rule at all, the fault returned: the chargeback took 60 of 100. The chains now move behind the charge too.

**What remains.** Version 4 must replay as released, so an account keeps the amounts that it got there. That needs a chargeback under version 4 while
a correction from version 3 still awaited a chain, and the error is at most the redeemed tokens that it awaited. The true total of the chargeback that took
too much is below its amount, which `chargeback --amount` reports, and `adjust` returns the difference. The manual says so.

**Tests.** `TestChargebackOfReleasedEscrowFollowsACollectedCorrection` is the reduced history, and `TestVersion4ChargesReleasedEscrowBeforeACollectedCorrection`
pins what 0.5.0 does with it. `TestHistoriesWithReleasedEscrowMatchTheOracle` compares random histories with the oracle, and states the oracle's totals.
`TestChargebackOfReleasedEscrowIsExactInALongTimeline` covers the limit. The model test ends by stating the true total of each chargeback of a deposit from
version 4 on, and requires that corrections and chargebacks have then taken no more cash than was deposited. Without the fix, seed 883 exceeds that by exactly 3,420.
