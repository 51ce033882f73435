# K79: a rotation of the admin key ended the kill switch

A tester, which is a model, lowered the rollout to 0 while the ledger was down, and rotated the admin key afterwards. A gateway that had missed the order then enabled peers, and restarted brokers forgot the limit.

The order existed only as a token, which every node verified against the current admin keys.

The leader of shard 0 now stores the percentage and time of a verified order in the settings, and the metadata that gateways receive has the lower of the two rollouts. The next `--rollout` removes it, whatever its
time, so an order from a leaked key cannot stay in the ledger. To overwrite `rollout_percent` would have been simpler, but the API documents `rollout_limit` as separate from it.

If the ledger does not serve at any time between the order and the end of the rotation, nothing has stored the order. The manual says to repeat it then. `TestKillSwitchOutlastsARotationDuringTheOutage` shows that, and is expected to fail.

`TestKillSwitchOutlastsItsAdminKey` shows it with real processes, and the tester's script passes.
