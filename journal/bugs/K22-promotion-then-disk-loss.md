# K22: no leader after the leader's disk is lost just after a promotion

**Found by** the [simulation](../decisions/simulation.md), and reproduced on real processes by a tester (a model).

**Cause.** The promotion has committed, but only the leader knew that. The other voter still counts the old membership, of which it is one of two, and ignores the vote of the promoted replica. Both hold every entry.

**Fix.** Before it campaigns, one of two voters adopts the promotion of a third that is in its synced log, and the others learn it as any membership. With two voters, every election
and every commit needs this replica, so no other change can take that version. The Raft library still uses only memberships that it is given.

Two wider rules were rejected on paper. Using every uncommitted membership, as the Raft thesis does, would need the library to undo one. Using every promotion among two voters is unsafe if the
learner is older than the removal of the third voter: that voter may still run, and elect the other one under the earlier membership. So the learner must be the latest change.
A second disk that is lost before the promotion is proposed, or during a move, still needs an override, as the fault model says.

**Measured.** `promotion-then-disk-loss.sh` showed the bug before the fix, and exited with 0 in 3 of 3 runs after it. The simulation passed 30,000 new seeds. An earlier run with a counter showed that it reaches the new rule, more than 1,000 times.

**Test.** `TestSurvivorsOfAPromotionElectALeader` fails without the fix, and has three cases in which the change must not be used.
