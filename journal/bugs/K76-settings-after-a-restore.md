# K76: a restored cluster ran with settings that did not fit it

A tester, which is a model, found three cases. `status` was green in each.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a second restore from another copy, running gateways ignored every setting, even the kill switch | Both restores started generation 1, so the stamp of the settings fell | `chunkpay.toml` records the last generation, and the next restore starts above it |
| After a restore from before `broker add`, the shards that this broker led were unreachable | The archived settings listed the old brokers, and routers disconnect from all others | `restore` writes the configuration's brokers into the settings |
| After a restore from before a key rotation, every open answered `unknown_key` | The archived settings named a deleted key | The leader of shard 0 switches to the next installed key |

The brokers are replaced in `restore` itself, since routers might otherwise not reach the leader of shard 0. The key cannot be, because the archive's host has no keys. So `restore` sets a mark, and only with
that mark does a broker replace a missing signing key. Without it, one broker that lost a file could rotate the cluster's key. It never returns to a lower ID, which may have leaked.

To let gateways accept any revision after a change of the restore would have let a broker of the old history revert the settings.

Two restores from two copies of `chunkpay.toml` and of the archive can still share a generation. Gateways follow the second since the fix of [K192](K192-stale-settings-within-a-generation.md).

## Tests

`TestRestoreFollowsTheCurrentBrokersAndKeys` and `TestGatewayFollowsTwoRestoresFromOneCopy`, with real processes. The tester's three scripts pass.
