# K138: a restore that skipped a host did not serve

A tester, which is a model, found it while checking the fix of [K70](K70-disk-from-before-a-restore.md). It skipped a host that was down, as that fix's first wording of the manual said. Three of four shards waited for that host without limit.

The advice was wrong. A replica cannot tell a new disk from a rolled-back one until all others have answered, and that rule protects acknowledged writes. The manual now has such a host removed or replaced in `chunkpay.toml` before the restore, and `restore` says that every listed broker must start. The brokers' behaviour is unchanged.

The tester's script passes once it deletes that host's entry as the manual says, and still fails without that step. No test in this repository covers the case of a host that is down.
