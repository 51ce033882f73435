# K23: a rolling restart fails requests when the processor is short

**Found by** `TestAuthorityRotationRefusesALeakedCertificate`, which failed 2 of 59 runs on saturated cores, after stalls of 450 ms.

**Cause.** A leader that gets no processor time for 400 ms looks dead. Its followers elect another, and the gateway ends the requests that it had sent with `unknown`. WebSocket clients repeat them, but an HTTP caller saw 504.
With the leader paused, an open ended that way after 366 ms.

**Fix.** The gateway repeats such an HTTP request once, within the same 1.4 s. Opens, spends and purchases get their stored outcome, a read has no effect, and an unused session expires.
If the repeat is refused, the answer stays 504, since the first copy may have had an effect. The admin API already repeated its requests.

The history checker took a reply's effect and its balance for one instant, and failed 3 of 3 campaigns of kills on slow disks. For an acknowledged open or spend over HTTP, the effect may now
precede the balance within the same attempt, as it always could after an unknown attempt.

**Redemptions.** The ledger keeps no result of a redemption. If the old leader had committed it, the repeat credits nothing or answers `already_final`, exactly as if an earlier call had credited the tokens or closed the chain at a lower index.
Passing that on would be a refusal after an effect, and `ok` with a count would be a guess. So the gateway uses the repeat only if it credits every chain.
Otherwise it waits, within the same 1.4 s, for the old leader's own reply, which the router used to discard. A leader that was only starved usually still sends it, because its followers' acknowledgements precede their new term on each connection.
That reply counts only if it has accepted every chain. The first version assumed that the repeat had then had no effect. A tester (a model) showed that the old leader can regain the shard before it reads its copy, so that the caller got 200 with no credit.
The gateway now adds the counts of both replies, and keeps the 504 if the repeat's own outcome is unknown. `TestLateReplyOfACopyThatWasAppliedSecondHidesNoCredit` fails without that.

On real processes, six callers ran cycles of an open, a redemption and a read, while the leader was paused 25 times for 750 ms. Of these 150 callers, 19 got a 504 before this change and 1 with it, all for a redemption.
The cost is that a 504 can come after 1.4 s instead of 0.5 s.

**What remains.** A leader that stays silent, or that steps down before it has applied the entry, leaves the outcome unknown. Only a result that every replica stores under an ID of the request could change that, which needs new formats of the request and of the entry.
A cache of recent credits without that ID would report one credit to two equal requests, which is worse than a true 504. The rotation test can therefore still fail, though far more rarely. Its own rate was not measured.

**Tests.** `TestRequestSurvivesALeaderThatIsStarvedBeforeItsHandover` fails without the fix, and `TestUnknownCallIsRepeatedOnlyForATrueReply` has the cases. `TestRedemptionTakesTheLateReplyOfAStalledLeader` and `TestCallReceivesTheLateReplyOfAFormerLeader` cover the late reply. `TestRedemptionSurvivesALeaderThatStallsAfterItsCommit` is expected to fail.

**Ended in 0.6.0.** With [absolute indexes](../decisions/absolute-indexes.md), the reply to a repeat is true whichever copy took effect, so the gateway returns it. The late reply and the sum of two counts are deleted.
`TestRedemptionSurvivesALeaderThatStallsAfterItsCommit` asserts that.
