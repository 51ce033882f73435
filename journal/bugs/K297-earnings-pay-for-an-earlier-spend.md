# K297: After a chargeback, later earnings paid for an earlier spend in the replay

**Found by** seed 4134 of the model test. Release 0.5.0 has it: the reduced history fails there in the same way.

**Symptom.** An account spent cash that a pending chargeback then turned out to take, so the ledger took allowance in its place. It then earned 256.
A later lowering asked for 256 more allowance than the account had, and reported that as a `shortfall`. The chargeback of the top-up took 256 too little.

**Cause.** A segment of the timeline applies its earnings before its use, so a boundary must separate later earnings from a use that has exceeded the cash.
The ledger added boundaries only while a charge was owed. Once the chargeback was collected, an open chain could still keep the spend's segment in the
timeline. New earnings joined it and paid for the spend, so the replay had more allowance and less cash than the account.

**Fix.** From ledger version 5, the last segment ends when the last charge is collected. Adding boundaries to every timeline was rejected, because it would
put accounts without a chargeback under the limit on open chains of cash.

**What remains.** Version 4 replays as released, so its amounts stay, also if the chargeback was collected just before the upgrade. The error is in the
account's favour, and at most what it earned until those chains settled.

**Test.** `TestEarningsAfterACollectedChargebackPayForNoEarlierSpend` compares the reduced history with the oracle.
