# K70: a disk from before a restore replaced the restored ledger

Two testers, which are models, kept one host down during a restore, and let it boot afterwards. In one case the replicas diverged. In the other the old log won, a balance
fell from 1,500 to 1,000, and the audit was balanced.

## Cause

Restored disks had the cluster ID and the replica IDs of the old ones, and restarted their logs at term 1, so the old log looked more recent.

## Fix

`restore` writes its generation and random ID to `chunkpay.toml`. The ID enters the cluster ID of the disks and of replication. That alone is not enough, because the old host
also has the old configuration: two such hosts form a majority of their own, serve gateways, and send settlement to restored shards. So:

- The restore is part of the ALPN name of every connection to a broker. One check thus covers replication, batches, control calls and heartbeats, and a broker of release 0.4
  fails the handshake. A field in the batch hello would have covered only one protocol, and an old broker would have ignored it.
- A broker accepts a gateway of an earlier restore, since gateways keep running through a restore. A gateway reads the table again each second, and then reaches no old broker.
- A broker that enough brokers of a later restore to serve a shard have dialed writes the file `superseded` and exits. The file keeps systemd's restarts from serving for a moment each time.
- `join` refuses to ignore a restored disk in favour of an older one.

The first version obeyed any one broker of a later restore. A tester of the fix abandoned a restore while one host was down, and that host stopped every broker when it booted. A broker now also
ignores a restore whose generation its configuration records. `TestOnlyAServingLaterRestoreStopsABroker` covers both.

That tester also followed the first wording of the manual, which said to skip a host that is down. The restored shards then waited for it, because a replica cannot tell a new disk from a rolled-back one
until all others have answered. That rule protects acknowledged writes, so it stays. The manual now has such a host removed or replaced before the restore, and `restore` says that every listed broker must start.

Without the table, all identities are as before, so clusters that earlier releases restored keep working. Their old disks are not recognized until the next restore.

The cost is that a restore always rewrites `chunkpay.toml`, which release 0.4 then refuses.

## Callers of a majority that missed the restore

That fix left the admin API open. Until a restored broker dialed them, a majority of old hosts acknowledged deposits, even from a command that had the restored configuration. A review by a model
found a second gap: a gateway compared the restore only when it dialed, so one that was connected to such hosts stayed with them after it had received the new file.

- The admin client, which the commands and the backup use, sends its restore in the header `Chunkpay-Restore`. A broker that has missed it answers `unavailable` before any effect, and the client goes on to the next broker.
- A broker of release 0.4 ignores that header. Brokers therefore send it in every response, and a client with a restore takes no response without it.
- Billing has no `chunkpay.toml`, so an admin token names the restore after which it was issued, and a broker treats that like the header. The manual's restore now gives billing a new token.
  The tokens of an abandoned restore stay valid, since `override_generation` records it.
- A tester showed that a broker of release 0.4 ignores that claim. Such a token therefore has the audience `chunkpay-admin-restored`, which that release answers with 401.
  The cost is that billing needs new tokens if it abandons a restore for brokers that still run 0.4.
- A gateway's connection to a broker fails at its next read once the file names another restore. The cost is that the requests in flight at that moment end as `unknown`, once for each restore, and are repeated.

To let restored brokers refuse earlier tokens would force billing to renew. It would also stop billing at every restore, and it does not keep an earlier token from the old hosts, so it was not done.

## What no fix can reach

A caller with an earlier token and no new file, or a gateway without the new file, is still served by such a majority. Compare two runs in which those hosts and that caller are cut off from all
others. In the first nobody restores, and the promise that a majority serves requires the write to be acknowledged. In the second the operator restores on the other side. Every message and every file on this side is the same in both, so every program
acts the same. Only a lease from outside the cluster could tell them apart, and it would stop a healthy ledger whenever its issuer is down. So the manual has such hosts stopped, and
`TestHostsThatMissedARestoreTakeNoDepositWithAnEarlierToken` is expected to fail.

## Tests

`TestDiskFromBeforeARestoreIsRefused` (real processes, two restores) and `TestBrokerAcceptsOnlyItsOwnRestoreAndEarlierGateways`. Both testers' scripts pass.
`TestHostsThatMissedARestoreServeNoCallerThatKnowsIt` and `TestHostsOfTheReleaseThatMissedARestoreRefuseALaterToken` (real processes), `TestBrokerRefusesOnlyRestoresThatItHasMissed` and `TestRestoredClientTakesNoAnswerFromAnEarlierRelease` cover the callers.

## Since 0.6.0

Restored brokers refuse earlier tokens after all, and a token is the only thing that an admin caller presents; see [One way to discard history](../decisions/one-way-to-discard-history.md). The limit remains, and the manual states it
under "Hosts that missed a restore". `TestOnlyHostsThatMissedARestoreAcceptAnEarlierToken` asserts its bound, in place of the expected failure.
