# K256: `reconcile --since` skipped the operations that an abandoned restore brought back

**Found by** a tester, which is a model, from the code. It showed with real processes: a deposit followed the last backup, the operator restored, ran `reconcile`, and then returned to the earlier disks.
The next run, with the printed end as `--since`, exited with 0, although no run had compared that deposit.

**Cause.** `--since` selected events by their time, but the archive is not in the order of time. The entries of returning disks, and those of a leader with a slower clock, are older than entries that precede them.

**Fix.** Each event has the latest time that the archive reached before it. Once that is at `--since`, every event is compared whatever its own time, and every gap in the history is an error.

That fix knew the order only from entries and snapshots, so the deposit was skipped again once the retention had deleted those of the abandoned restore. The backup now records a step in the shard's catalog at each gap,
and where an admin operation is dated a whole second before the latest time. A step has that time, and the entry count after which it applies. A step for every entry that is out of order would let the jitter of a clock grow the catalog without bound.

**Cost.** A run can report operations that are dated before `--since`. After an entry that is dated in the future, `--since` skips no later entry until the retention has deleted that one. A step is at most an hour
ahead of the backup's clock, or that would last until the wrong date. A step takes about 70 bytes and is kept for good. The gaps that an earlier release has archived have none.

**Tests.** `TestReconcileSinceReportsTheDepositsThatAnAbandonedRestoreBringsBack`, with real processes, fails without either part of the fix.
`TestEventOfASlowerClockHasTheLatestEarlierTime` and `TestLatestEarlierTimeOutlastsTheRetention` cover the slower clock, which was not tried with real processes.
