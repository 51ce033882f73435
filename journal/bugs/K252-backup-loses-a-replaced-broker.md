# K252: a running backup never found the successor of its only broker

**Found by** a tester, which is a model, who replaced the broker of a cluster with one replica without a pause. The backup dialed only the stopped broker, although its directory had the new `chunkpay.toml`.

**Cause.** It looked for new brokers only after a failed fetch, by asking the known ones, and read its file once.

**Fix.** That search also reads the file again, unless it names another restore, which needs a restart of the backup.

**Test.** `TestBackupFindsBrokersInItsChangedFileIfNoKnownOneAnswers`. The tester's script passes.
