# K193: a restore lifted the kill switch, and an abandoned one hid it

A review by a model predicted that a restore which loses `--rollout 0` enables peers again, although the gateways have the order. A tester, which is a model, showed the reverse: after an abandoned restore, gateways kept
an order that `settings` did not show.

## Cause

A gateway stored the latest setting of the rollout that it had ever heard of, with its revision, and lifted the order for all higher revisions. A restore has higher revisions without that setting, and the disks before an abandoned
restore have only lower ones. In both cases the gateway did not pass the order to the brokers, because it counted as lifted.

## Fix

A gateway stores the last setting of each generation, and only that of its metadata's generation lifts the order. It passes the order on whenever the last notice from a broker has an earlier setting. The ledger then stores it, and `settings` shows it.
To add the setting's time to the metadata would have been simpler, but gateways of release 0.4 refuse a longer packet.

The first version applied the last order in each new generation until its first notice. A tester saw a lifted kill switch disable peers for a second after a restore, and for good if the gateway's disk was full. An order that a later setting had lifted now stays lifted meanwhile.

## Tests

`TestOrderIsLiftedOnlyInAHistoryThatHasALaterSetting`, and `TestKillSwitchOutlastsARestoreThatLosesIt` with real processes. The tester's script passes.

A tester (a model) found that a generation whose rollout had never been set was never recorded, so the order stayed lifted for good. Its first notice now records it, which `TestOrderIsLiftedOnlyInAHistoryThatHasALaterSetting` checks.
