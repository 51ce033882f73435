# K22: no leader after the leader's disk is lost just after a promotion

**Found by** the [simulation](simulation.md), and reproduced on real processes by a tester (a model).

**Cause.** The promotion has committed, but only the leader knew that. The other voter still counts the old membership, of which it is one of two, and ignores the vote of the promoted replica. Both hold every entry.

**Open; no fix has been tried.** It would need replicas to use a membership as soon as it is in their log, which the Raft library does not do, and on which recovery's safety argument does not rest.
It takes a second lost disk before `status` shows the first as rebuilt, which is outside the fault model.

**Test.** `TestSurvivorsOfAPromotionElectALeader` is expected to fail.
