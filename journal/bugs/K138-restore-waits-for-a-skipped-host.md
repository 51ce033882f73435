# K138: a restore that skipped a host did not serve

A tester, which is a model, found it while checking the fix of [K70](K70-disk-from-before-a-restore.md). It skipped a host that was down, as that fix's first wording of the manual said. Three of four shards waited for that host without limit.

The advice was wrong. A replica cannot tell a new disk from a rolled-back one until all others have answered, and that rule protects acknowledged writes. The manual now has such a host removed or replaced in `chunkpay.toml` before the restore, and `restore` says that every listed broker must start. The brokers' behaviour is unchanged.

To serve without that host is not safe. Take a shard on A, B and C, where A and B have acknowledged writes while C was down. If B then fails, A is rolled back to its restored disk, and C starts, A and C see exactly what they see when B
was down from the restore on. To serve in one case is to serve in the other, which loses those writes with a single damaged disk. A new cluster waits for all its founders for the same reason.

So the cluster refuses, and says what to do. `restore` names both remedies, and `status` exits with 1, names the broker, and advises its start on another host, also with an empty disk.
`TestRestoreWithAHostDownSaysHowToServe` follows that advice with real processes. The tester's script passes once it deletes that host's entry as the manual says, and still fails without that step, because it expects the shards to serve.
