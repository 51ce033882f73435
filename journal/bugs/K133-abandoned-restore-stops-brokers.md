# K133: one host of an abandoned restore stopped every broker

A tester, which is a model, found it while checking the fix of [K70](K70-disk-from-before-a-restore.md). It abandoned a restore while one host was down. When that host booted, every other broker exited and refused its disk.

A broker obeyed any one broker of a later restore. It now needs enough of them to serve a shard, and ignores a generation that its configuration records.

`TestOnlyAServingLaterRestoreStopsABroker` shows it, and the tester's script passes.
