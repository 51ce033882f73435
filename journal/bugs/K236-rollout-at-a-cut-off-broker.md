# K236: `settings --rollout` gave up at a cut-off broker, and exited with 0

**Found by** a tester, which is a model. With one broker of three cut off, about one `settings --rollout 100` in three said that the ledger did not answer, exited with 0, and left the rollout at 0%.

**Cause.** The command gives the ledger 3 s before it sends a signed order, and a cut-off broker takes as long to refuse, so no other was asked. It then took the order for a success, although an order cannot raise the rollout.

**Fix.** It first asks all brokers at once, and uses the first that reads the settings. A longer timeout would have delayed the kill switch. That was not enough on a saturated host, where the test saw a serving ledger miss the 3 s, so a value above 0 gets 15 s more after the order. Without the ledger, the command notes that an order cannot raise the stored rollout.
A first version made `--rollout 100` fail then. That was wrong, because it does lift an earlier order, and the command cannot read whether the stored rollout is lower. `TestKillSwitchNeedsNoLedger` showed it.

**Cost.** One more read of the settings at each broker, and 15 s more before such a command ends during an outage.

**Tests.** `TestRolloutOfZeroIsStoredWhileThePreferredBrokerHangs` fails without the choice of a broker, and `TestRolloutIsStoredByALedgerThatReturnsAfterTheOrder` without the further 15 s.
`TestRolloutIsStoredDespiteAnIsolatedBroker` has real processes, and passes with either half. The tester's script passes.
