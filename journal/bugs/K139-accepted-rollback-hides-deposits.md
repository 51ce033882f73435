# K139: after an accepted rollback, `events` and `reconcile` omitted deposits

A tester, which is a model, found it while checking the fix of [K77](K77-backup-follows-a-rollback.md). After `backup --accept-data-loss`, `events` printed none of the 5 deposits since the rollback, with status 0.

A rollback starts no generation, so the gap skipped every item up to the old entry count. The timeline is now marked, and its gap also has the items that are later than the last lost entry.

`TestEventsHaveTheDepositsAfterAnAcceptedRollback` shows it, and the tester's script passes.
