# K79: a rotation of the admin key ended the kill switch

A tester, which is a model, lowered the rollout to 0 while the ledger was down, and rotated the admin key afterwards. A gateway that had missed the order then enabled peers, and restarted brokers forgot the limit.

The order existed only as a token, which every node verified against the current admin keys.

The leader of shard 0 now stores the percentage and time of a verified order in the settings, and the metadata that gateways receive has the lower of the two rollouts. The next `--rollout` removes it, whatever its
time, so an order from a leaked key cannot stay in the ledger. To overwrite `rollout_percent` would have been simpler, but the API documents `rollout_limit` as separate from it.

If the ledger did not serve between the order and the end of the rotation, nothing had stored the order. So a command that falls back to an order now records its percentage and time beside `admin.key`.
`rotate-admin-key` signs them with the current key and adds the token to `admin.jwks`, and brokers read it from there. The file that invalidates the old signature thus brings the new one.
To accept old keys for orders from before their retirement would have let a leaked key backdate one, and to trust a gateway's word would have let any gateway turn peers off.
`TestKillSwitchOutlastsARotationDuringTheOutage` shows it.

A tester of this fix found that a broker which ran throughout kept the old token, since the new one has the same time. It now takes the new one once the old no longer verifies.
`TestRunningBrokerPassesOnAnOrderAfterARotationDuringTheOutage` shows that.

`TestKillSwitchOutlastsItsAdminKey` shows it with real processes, and the tester's script passes.

On a saturated host, `TestKillSwitchOutlastsARotationDuringTheOutage` once saw a change of the price arrive before the leader had stored the order. A change now stores it too, which `TestChangeStoresAnOrderThatTheRecordLacks` shows.
