# K13: status succeeds without any gateway, or with lost history

**Found by** a review (a model), and reproduced by testers (models). After a restore, or an hour after the last gateway died, `status` exited with 0. `status --wait` printed "Everything is serving" while a
history file existed on no broker. The alert `ZoneLossWouldNotFit` counted hosts that take no viewers.

**Cause.** An empty list of gateway hosts was taken for a cluster that is being set up. Lost history was no problem, so that it could not block rolling restarts for 100 days.

**Fix.** Having no gateway is always critical. The first attempt kept the exception for a ledger without accounts, but one of the scripts has none, and the documented set-up uses `--wait`, which failed on the
warning anyway. Lost history is a warning that fails `--wait`, and `--accept-lost-history` accepts it when the archive has no copy either. The alert leaves out hosts without login keys, and the capacity of
hosts without the ledger, as `status` did already.

**Tests.** `TestJudgementUsesEveryAnswer`, `TestLostHistoryIsReportedAndStopsNothing` and `deploy/alerts_test.yml`. Two tests had pinned the wrong exit status of 0, and now expect 1:
that of lost history, and `TestHostSupervisesItsProcessesOnOnePort`. `k13-status-without-gateways.sh`, `k13-status-wait-with-lost-history.sh` and `status-passes-after-hour-without-gateways.sh` exit with 0.
