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

What remains: a majority of old disks can serve billing, and gateways without the new file, between its first boot and the first dials of the restored brokers. `TestMajorityOfDisksFromBeforeARestoreTakesNoDeposit` shows that, and is expected to fail.

The cost is that a restore always rewrites `chunkpay.toml`, which release 0.4 then refuses.

## Tests

`TestDiskFromBeforeARestoreIsRefused` (real processes, two restores) and `TestBrokerAcceptsOnlyItsOwnRestoreAndEarlierGateways`. Both testers' scripts pass.
