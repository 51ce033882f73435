# K201: `reconcile` reported a deposit as repeated after an override

A tester, which is a model, overrode a shard from a broker that lacked an archived deposit, and imported the deposit again as the manual says. It was credited once, but `reconcile` failed with `repeated`, which otherwise means double credit.

The archive keeps the entries that an override discards, and `reconcile` counted their events. A gap now tells it the last entry that both histories share, and it forgets the matches after that entry. A rollback that the backup was told to follow
does not record that entry, so the manual names it as the one normal cause.

`TestReconcileAcceptsTheRepeatOfADepositThatAnOverrideLost` shows it with real processes, and the tester's script passes.
