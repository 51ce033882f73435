# K267: a refused price blocked the kill switch in the same command

**Found by** a tester, which is a model, as a lead. It showed with real processes: with four brokers split two and two, `settings --quality-price 777000 --rollout 0` failed, and the rollout stayed at 50%.

**Cause.** Both changes are one request, and since [K104](K104-replaced-settings-behind-a-cut-link.md) a partition refuses a price with `conflict`. The command took that as final for the rollout too, although it lowers the rollout when the ledger does not answer at all.

**Fix.** After a `conflict`, a command with `--rollout 0` sets the rollout alone, and then fails with the refusal of the other changes. Invalid values still change nothing, and neither does a refused command with a higher rollout, which may depend on the new price.

**Test.** `TestRefusedPriceDoesNotBlockTheKillSwitch` fails without the fix.
