# K21: with one broker of three down, a reboot of a second stops the ledger

**Found by** the design of [disk recovery](../decisions/disk-recovery.md), and listed by a review (a model).

**Open, and no fix is possible within the fault model.** Let brokers A and B acknowledge a write that C lacks. A goes down, and B reboots. If B's disk is intact, B and C could safely continue. If it was rolled back to before
the write, they would lose it. B sees a valid disk in both cases, and C has the same state in both. Only A, or a counter that a rollback cannot reset, tells them apart, and the runtime record is such a counter only until a reboot.
Since a rolled-back disk must lose no acknowledged write, B has to wait. A fourth broker ends the exposure after a minute, and `status` and an alert warn of it.

**Test.** `TestRebootedReplicaVotesWithOneOtherWhileTheThirdIsDown` is expected to fail.

**Since 0.6.0** the manual recommends two brokers in each of three zones, which [survives](../decisions/zones.md) the loss of a zone and a later reboot. The rule is unchanged, so the bug
remains for three brokers, and for the minute before the rebuild.
