# K23: a rolling restart fails requests when the processor is short

**Found by** `TestAuthorityRotationRefusesALeakedCertificate`, which failed 2 of 59 runs on saturated cores, after stalls of 450 ms.

**Cause.** A leader that gets no processor time for 400 ms looks dead. Its followers elect another, and the gateway ends the requests that it had sent with `unknown`. WebSocket clients repeat them, but an HTTP caller saw 504.
With the leader paused, an open ended that way after 366 ms.

**Fix.** The gateway repeats such an HTTP request once, within the same 1.4 s. Opens, spends and purchases get their stored outcome, a read has no effect, and an unused session expires.
If the repeat is refused, the answer stays 504, since the first copy may have had an effect. The admin API already repeated its requests.

The history checker took a reply's effect and its balance for one instant, and failed 3 of 3 campaigns of kills on slow disks. For an acknowledged open or spend over HTTP, the effect may now
precede the balance within the same attempt, as it always could after an unknown attempt.

**What remains.** The ledger keeps no result of a redemption. If the old leader had committed it, the repeat credits nothing or answers `already_final`, exactly as if an earlier call had credited the tokens or closed the chain at a lower index.
Passing that on would be a refusal after an effect, and `ok` with a count would be a guess. So the gateway uses the repeat only if it credits every chain, and otherwise answers 504.
Only a stored result for each chain could change that. The rotation test can therefore still fail, but only if the stall begins between the replication of a redemption and its reply. That rate was not measured.

**Tests.** `TestRequestSurvivesALeaderThatIsStarvedBeforeItsHandover` fails without the fix, and `TestUnknownCallIsRepeatedOnlyForATrueReply` has the cases. `TestRedemptionSurvivesALeaderThatStallsAfterItsCommit` is expected to fail.
