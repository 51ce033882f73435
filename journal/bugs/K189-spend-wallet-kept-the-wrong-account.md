# K189: one `chunkpay spend` with the wrong login token blocked the account's later ones

Found by a tester (a model), against the unchanged command. It is a remainder of [K161](K161-empty-wallet-kept-the-wrong-account.md).

**Cause.** An empty wallet keeps the account of its last login, and only `watch`, `seed` and `mobile` ignored that.

**Fix.** All four open their wallet through `watch.ReusableStore`. If a spend of the other account is pending, the error says how to complete it.

**Test.** `TestRepeatedSpendCommandPaysOnce` starts with such a command. The tester's script passes.
