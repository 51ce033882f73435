# K69: a deleted ledger key still created credit

A tester, which is a model, ran the six steps for a leaked key, and then redeemed a chain whose price it had raised, with a tag under the old key.
The payee received 8,000,000 micro-credits of 1,000,001 ever deposited. The bundled origin also kept accepting that key's entitlements.

## Cause

- Each worker of the pipeline cached an authenticator by key ID, and never asked the keyring again.
- The keyring read its files only when a published key was missing, or for `status`.
- No step removed `ledger-ID.pub` from the origin, and every bundle shipped it again.

## Fix

The keyring reloads each second, in a goroutine of its own, because a read of the settings can wait for a leader. It keeps the pointer of an unchanged
key, so a worker compares one pointer for each cached key before each batch. A failed reload still drops the keys whose file is gone: otherwise one
unreadable file would keep a leaked key alive.

`settings --retire-key` deletes the `.pub` in the operator's directory, a bundle omits a `.pub` whose `.key` is deleted, and `join` removes from the
origin the public keys that its bundle lacks. The origin reads the file for each request. The first version also deleted the `.pub` of a key that was
not published yet, so a mistyped ID left the origin without the next signing key. A tester of the fix found that, and only keys below the signing key now lose the file.

Two options were rejected. `join` does not delete private ledger keys, since a bundle from an outdated offline copy would then destroy redeemable chains.
The origin does not ask the cluster for the published keys, since it has no credential and must serve while the ledger is down.

## Tests

`TestLeakedLedgerKeyCreditsNothingAfterItsDeletion` (real processes), `TestDeletedKeyIsDroppedAlthoughAnotherFileIsUnreadable` and
`TestJoinRemovesRetiredKeysFromTheOrigin`. The tester's script for the brokers passes unchanged. That for the origin has one more line: it sends the origin
its bundle after `--retire-key`, as step 5 now says.

The cost is one directory listing and one read of each key file a second, on each broker.
