# K199: one `--rollout` from a fast clock disabled the kill switch

A tester, which is a model, set the rollout once from a machine whose clock was 30 days ahead. With correct clocks, `--rollout 0` then failed during an outage of the ledger, and peers stayed enabled.

An order must be dated after the last setting. The command takes that date from the gateways, and refused one that was more than 48 hours ahead, so that a compromised gateway cannot obtain an order that nothing can follow. The stored time never falls.

These times only order the commands, and any fixed lead leaves room for the next one, because the limit moves on with the clock. So the lead is now 200 years, and the brokers refuse a setting that is more than 100 years ahead,
such as one in microseconds. To let brokers refuse every date in the future would not have covered an order that such a machine signs during an outage, nor a cluster that has already stored one.

`TestKillSwitchFollowsASettingFromAFastClock` shows it with real processes, and the tester's script passes.
