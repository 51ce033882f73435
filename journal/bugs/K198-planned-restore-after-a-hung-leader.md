# K198: a planned restore lost writes after a leader had hung

A tester, which is a model, paused a leader, made a deposit at its successor, and stopped the backup within 2 s, as the manual's planned restore does. The backup exited with 0, and the restored ledger lacked the deposit.

The last fetch had 2 s in all, so that a stop after the brokers' would be quick. One hung broker takes exactly that long, and so can a backlog. A failure was only logged.

The last fetch now has the usual limit, which is 10 s without a leader, within 80 s for the whole stop. If it fails, `backup --follow` says so and exits with 1. The cost is that a backup takes 10 s to stop when the brokers have stopped before it.

`TestStoppedBackupHasEveryWriteOrFails` shows it, and the tester's script passes.
