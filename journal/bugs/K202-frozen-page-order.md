# K202: a slow or corrected clock made gateways ignore a freeze

**Found by** two testers (models). A leader whose clock was 4 s slow lost a freeze for good at the gateways. So did a correction of all clocks after they had been ahead.

**Cause.** Gateways ordered the pages of frozen accounts by the leaders' dates. The fixes of [K115](K115-frozen-page-dates.md) and [K156](K156-gateway-clock-step.md) covered only two ways in which those can be wrong.

**Fix.** Each page is preceded by the shard's generation and entry count, in the form of a page that a gateway of 0.4.0 stores and never reads. At first, a page was ignored only if neither its position nor its date was later.
The gateway's own clock has no part in it any more. The position alone would hide all pages after an abandoned restore. Accepting any page after a few seconds was rejected, because a paused leader can send its old pages when it resumes.
That first fix let a former leader's page win if it arrived last with a later date, as from a clock that is 4 s fast. Within one generation, a lower position now also loses unless its date is over 30 s later,
which is meant for a rollback of all disks. This case was found by reading, and shown only in the test.
A tester (a model) then rolled all disks back within those 30 s, and the gateways ignored a freeze for good. A new leader now sends its pages once more after 35 s, with the date at which that was due,
which delays such a freeze by that long at most. `TestFreezeAfterAQuickRollbackReachesTheGateway` failed before that.
Dated when it was sent, the repeat of a paused leader undid a freeze, as a reviewer (a model) showed with `TestLeaderThatResumesAfterItsRepeatWasDueUndoesNoFreeze`. [K259](K259-resumed-leader-undoes-a-freeze.md) closed the rest of that window.

**Cost.** One more message of about 40 bytes for each page.

**Test.** `TestOnlyThePageOfAFormerLeaderIsIgnored` replaces the tests of K115 and K156, and has their cases with positions. A reviewer (a model) showed that the old test fails without them: while a broker of 0.4.0 leads, K115 is as in that release. The three new scripts showed the bug before the fix. They and those of K115 and K156 now exit with 0.

**What remains.** A former leader's page that arrives last still wins if its clock is over 30 s ahead, which looks like a rollback. Pages are dated by the agreed time where there is one, so that leader's clock
must also be unconfirmed. `TestPageOfAFormerLeaderWithAFarLaterDateIsIgnored` is expected to fail.
Letting the position alone decide within a generation was tried. That test then passed, but the tests of a rollback failed, with the freeze ignored. A gateway receives the same two pages in both cases, so no rule of its own can serve both.
A broker cannot close the gap either, since it can be paused between a check of its leadership and the write of a page.

**Ended in 0.6.0.** No rule could order pushed pages, so gateways now [ask, with one read outstanding](../decisions/freeze-lists.md). A former leader cannot answer, and a rollback needs no repeat.
`TestListFollowsTheShardWhateverItsDateAndPosition`, `TestDelayedRepliesUndoNoFreeze` and `TestRegistersHoldUnderFaults` replace the tests above.
