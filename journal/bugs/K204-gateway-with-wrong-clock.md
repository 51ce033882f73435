# K204: one gateway with a wrong clock stopped all new logins

**Found by** a tester (a model). A gateway whose clock was 5 h ahead refused every token as expired, and passed its health check. It lost its viewers, so HAProxy sent it every new one, and 0 of 20 logged in.
A gateway whose clock was before the certificates' validity reached no broker, and did not withdraw either.

**Cause.** Only brokers compared their clocks.

**Fix.** A gateway uses the brokers' `clusterclock` too. It asks up to three brokers for their agreed time once a minute, and at once after a jump. Logins, tickets, entitlements and the brokers' certificates use that time, which survives a jump. Withdrawing the host in place of this would have lost its capacity, and helped no cluster of one host.
Brokers of 0.4.0 do not answer, so a gateway keeps its local time until they are upgraded.

The first version asked for the brokers' local times, and gave the gateway's clock a vote. A second tester (a model) gave one broker and one gateway the same wrong time source, which made a tie.
The brokers have no agreed time in their first second, so a gateway's clock can jump before any answer. Certificates are then also tried by the time that has followed no jump.

That tester then showed the cost of following the brokers: if most of them were ahead, or the one that an override had left, correct gateways refused all logins, which 0.4.0 did not.
So logins expire by the time that has not jumped, and by the earlier one if they differ from the start. A reviewer (a model) found that a gateway which had started ahead then missed a step back, so the reference is taken at every answer. A third tester (a model) found that tickets with that earlier time were refused by the viewers of other gateways, so they have the agreed one. A token's `nbf` may be met by either.

A gateway that started while its clock or that of most brokers was behind then accepted logins that had expired within that error. The issuer's clock is a third opinion, and the one that defines an expiry.
So while the two times differ, the `iat` of a valid token that lies between them is a lower bound on the time, and `chunkpay login-token` now sets that claim. The bound lapses 10 minutes after the last recent token, because one token from a second issuing host that is ahead too would otherwise refuse all others for good.
That is the cost of this step, which a tester (a model) confirmed: with a gateway 1 h ahead, one token that was dated 10 minutes ahead had new tokens refused as expired. It takes two wrong clocks, whereas the bug took one.
No rule can avoid both. That gateway sees the same clocks and tokens as a correct one whose brokers are 1 h behind, for which the first token is 50 minutes old and the others have really expired.
`TestTokenFromAnIssuerThatIsAheadTooExpiresNoValidLogin` shows this cost, and is expected to fail.

**What remains,** as an expected failure. Without a recent `iat`, such a gateway still accepts those logins. No fix is possible there: a slow gateway with an expired token sees exactly what a correct one sees with a valid token while the brokers are ahead, and refusing would then lock everybody out.

**Cost.** Up to three control connections a minute for each gateway process, or every 5 s while the clocks differ, and three more readings of the clock for each lock of the hub.

**Tests.** `TestTicketHasTheSharedTimeIfLoginsExpireByAnother`, `TestGatewayWithAWrongClockUsesTheTimeOfTheBrokers`, `TestNoWrongClockRefusesAValidLogin` and `TestTokenFromTheFutureMovesTheLoginTimeOnlyWithinLimits`. The testers' scripts showed the bug before the fix, and exit with 0 after it.

**Ended in 0.6.0.** [Logins expire by the agreed time alone](../decisions/login-time.md), and a gateway decides none before it has that time. A wrong majority of the brokers' clocks is now outside the fault model.
`TestLoginsExpireByTheAgreedTimeAlone` asserts both cases that were expected to fail, and the fault `clock-step` of `TestRegistersHoldUnderFaults` checks real processes.
