# K256: `reconcile --since` skipped the operations that an abandoned restore brought back

**Found by** a tester, which is a model, from the code. It showed with real processes: a deposit followed the last backup, the operator restored, ran `reconcile`, and then returned to the earlier disks.
The next run, with the printed end as `--since`, exited with 0, although no run had compared that deposit.

**Cause.** `--since` selected events by their time, but the archive is not in the order of time. The entries of returning disks, and those of a leader with a slower clock, are older than entries that precede them.

**Fix.** Each event has the latest time that the archive reached before it. Once that is at `--since`, every event is compared whatever its own time, and every gap in the history is an error.

**Cost.** A run can report operations that are dated before `--since`. After an entry that is dated in the future, `--since` skips no later entry until the retention has deleted that one.

**Left.** The order is known only from entries and snapshots. Once the retention has deleted those of the abandoned restore, the history files give only the times, and the deposit is skipped again.
To keep the order there needs a new record in the archive, which was not attempted. The manual has `reconcile` run right after such a return.

**Tests.** `TestReconcileSinceReportsTheDepositsThatAnAbandonedRestoreBringsBack`, with real processes, fails without the fix, and ends with the remainder as an expected failure.
`TestEventOfASlowerClockHasTheLatestEarlierTime` covers the slower clock, which was not tried with real processes.
