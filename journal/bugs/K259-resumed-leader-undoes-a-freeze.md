# K259: a leader that resumed after a pause undid a freeze at the gateways

**Found by** a tester (a model), by reading. Its script showed the bug on real processes once it froze the accounts through the admin API, within 1.3 s of the leader's start.

**Symptom.** A leader was paused just after it had begun to lead, and its successor froze 12 accounts. The first leader resumed after 35 s. Accounts of its shards then had `peers_enabled` again until the successor's own repeat,
which took under a second in these runs, and can take up to 5 s. The ledger refused their payments throughout.

**Cause.** A new leader [repeats its pages](K202-frozen-page-order.md) after 35 s. The resumed broker did so before it learned of its successor. The repeat was dated over 30 s after the successor's pages, so gateways took it for a rollback of all disks.

**Fix.** The repeat waits for a read that a majority confirms, and that has started after the repeat was due. Every successor's pages are then dated later than the repeat.

**Cost.** One read for each shard and term, and 0.2 s more until a freeze just after a rollback reaches the gateways.

**Test.** `TestLeaderThatResumesBeforeTheRepeatOfItsSuccessorUndoesNoFreeze` fails without the wait, and `TestOnlyALaterSuccessfulReadConfirmsLeadership` covers the read.
With the leader resumed after 35.2 to 35.5 s, and the builds side by side, the script showed the bug in 3 of 6 runs before the fix, and in none of 6 after it. The script for a freeze after a rollback still exits with 0.

**Since 0.6.0** leaders push no pages, and [answer only after a majority has confirmed them](../decisions/freeze-lists.md). `TestListOfFrozenAccountsNeedsAMajorityAndIsNoViewerRequest` and the fault `stale-leader` of `TestRegistersHoldUnderFaults` replace the tests above.
