# K42: `chunkpay spend` paid twice if it was killed before it printed

Found by a tester (a model), who timed the kill from the wallet file.

**Cause.** The client cleared the pending spend before its caller had the result. A kill after that left neither output nor a record, so the rerun that the help advises was a new spend.

**Fix.** With `Config.KeepSpendResult`, a successful spend stays pending until `AcknowledgeSpend`. The command prints, and then acknowledges. If its output fails, it
keeps the record. The setting is optional, because a program written for 0.4.0 would otherwise get `ErrSpendPending` for ever after its first spend.

**Cost.** After a kill between the output and the acknowledgement, the next equal command repeats the result, says so, and charges nothing.

**Test.** `TestKeptSpendResultSurvivesACrash`.
