# K282: a restore on a host with a wrong clock misdated its loss

**Found by** a developer, which is a model, from a lead in the code. It showed with real processes, of which only `restore` was patched to read a clock that was a year off.

- A year behind, the statement had no gap, and the audit said that writes "after 2027 and before 2026" may be lost.
- A year ahead, the gap lasted a year, and later runs of `reconcile --since` repeated true findings, as [K256](K256-reconcile-since-skips-returned-operations.md) says of any entry in the future. None was skipped.
- In both runs, later deposits had the right date, and the audit balanced.

**Cause.** The entry that starts a restore's generation has the host's time, which no broker can confirm, and that time is the end of the loss. A statement omits a gap that ends before its first day.

**Fix.** A statement ends the gap no earlier than its start, and the audit prints no end that precedes the start. Nothing that is stored has changed.

**What remains.** A slow clock still ends the gap too early, and a fast one too late. The start, from which the manual imports the deposits again, is right. `TestGapOfARestoreWithASlowClockCoversTheLostWrites` is expected to fail.
The restore could repeat the last archived time, and the history take the end from the next leader's entry. That was not built: it changes the replicated history of every restore, and two restores from copies of one archive
could then have equal entries, and so equal positions in the feed.

**Tests.** `TestStatementShowsTheLossOfARestoreWithASlowClock` and `TestAuditPrintsNoEndOfALossBeforeItsStart` fail without the fix.

## Ended in 0.6.0

The restore's entries repeat the latest archived time, and have a random [writer ID](../decisions/writer-ids.md), which removes the objection above. The first leader whose clock the brokers agree on adds
the operation `confirm_time`, and that entry ends the loss. Until then a statement's gap lasts to the present, and the audit prints no end.
`TestLossOfARestoreEndsWithTheFirstConfirmedTime` covers clock errors from a year behind to a year ahead, and `TestBackupThatWasStoppedDuringARollbackKeepsItsWrites` covers real leaders.
