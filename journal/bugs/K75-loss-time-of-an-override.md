# K75: an override dated its loss too late

A tester, which is a model, paused a leader while the others acknowledged 20 deposits, and then overrode from it. The printed time was after all of them, so the runbook's import repeated none. Another tester saw the audit
report different state hashes for replicas that agreed.

## Cause

The resumed broker led for a moment, and appended entries with the present time. The override commits its whole log, and the loss was dated by the last entry. A rebuilt replica also kept its checkpoints, and the new log
reached their indexes again.

## Fix

The override first appends an empty entry with the time of the last entry that the broker has applied, which was committed. The existing rule then dates the loss by that entry, in the command, the audit and statements alike.
A new field in the operation would have needed a ledger version, and a shard that needs an override may not have reached it. To drop the uncommitted entries is wrong, since some may have been acknowledged.

A reset or a received snapshot discards the checkpoints, also those that are still being computed.

## Tests

`TestOverrideDatesItsLossBeforeTheLostWrites` and `TestRebuiltReplicaForgetsItsCheckpoints`. Both testers' scripts pass.
