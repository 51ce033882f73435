# K134: after an abandoned restore, `events` and `reconcile` omitted deposits

A tester, which is a model, found it while checking the fix of [K81](K81-reports-with-silent-gaps.md). The backup had followed a restored cluster, and then the earlier disks. `events` printed 0 of the 5 deposits that only those had, with status 0.

The search for the last shared entry looked for a new generation only in the later history. It now looks in both.

`TestEventsHaveTheDepositsOfDisksThatReturnAfterARestore` shows it, and the tester's script passes.
