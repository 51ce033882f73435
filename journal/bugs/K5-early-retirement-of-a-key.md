# K5: `--retire-key` was accepted while chains of that key were unsealed

A review by a model listed it, and a tester, which is a model, showed two cases: after a ledger outage, and for a key that release 0.3.0 had rotated. After step 6 the payee's redemption answered `unknown_key`.

## Cause

The check used the wall clock, but chains are sealed by serving time, which stands still in an outage. Release 0.3.0 stored no time at all.

## Fix

Three seconds after a key stops signing, or after the upgrade, the leader of shard 0 asks every shard for the latest deadline that any of its unsealed epochs can have, and stores them with the key ([K167](K167-outage-delays-key-retirement.md)). A retirement is
refused until every shard's earliest unsealed epoch has a later deadline, or it has none. A payer's shard drops an epoch only once the payee's shard has sealed it, so an outage of either counts. The check by the clock remains too.

The exact alternative was each shard's next sequence for each other shard, which is 65,536 numbers with 256 shards. One number for each shard costs some waiting instead: up to 10 s, rounded up to an epoch.
A change of the windows can move the current epoch's deadline, so it discards the stored numbers. The ledger's state is unchanged.

A key that release 0.4 has rotated waits one more period of the windows from the upgrade, if any chain is open then. With windows of 17 s in all, a key whose chain had long been sealed was refused for about 25 s.
That stays: a chain's escrow does not name its key, and 0.4 stored no serving time, so nothing shows that no outage has delayed the seal. The refusal is the safe answer, and `--force` remains for a leaked key.

## Test

`TestKeyIsNotRetiredWhileAnOutageDelaysItsSeal`, with real processes. The tester's two scripts pass.
