# K278: `status` did not say that the backup refuses a rollback

**Found by** a tester, which is a model, as a lead.

**Symptom.** While the backup refused rolled-back brokers, its `/readyz` and `status` said only that it was behind. The cause was in its log alone, and every write until the operator read that was lost by the restore.

**Cause.** The readiness check knew only the lag.

**Fix.** From a refusal until the next complete fetch, `/readyz` answers with the refusal and its remedy, which `status` prints. It has no cost.

**Test.** `TestReadinessNamesARefusedRollback` fails without the fix. It was not tried with real processes.
