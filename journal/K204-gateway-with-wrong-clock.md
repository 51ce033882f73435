# K204: one gateway with a wrong clock stopped all new logins

**Found by** a tester (a model). A gateway whose clock was 5 h ahead refused every token as expired, and passed its health check. It lost its viewers, so HAProxy sent it every new one, and 0 of 20 logged in.
A gateway whose clock was before the certificates' validity reached no broker, and did not withdraw either.

**Cause.** Only brokers compared their clocks.

**Fix.** A gateway uses the brokers' `clusterclock` too. It asks up to four brokers for their local time once a minute, and at once after a jump. Its own clock is one vote, so two wrong brokers of three do not
overrule it. Logins, tickets, entitlements and the brokers' certificates use that time, which survives a jump. Withdrawing the host in place of this would have lost its capacity, and helped no cluster of one host.
Brokers of 0.4.0 do not answer, so a gateway keeps its local time until they are upgraded.

**Cost.** Up to four control connections a minute for each gateway process, or every 5 s while the clocks differ, and two more readings of the clock for each lock of the hub.

**Test.** `TestGatewayWithAWrongClockUsesTheTimeOfTheBrokers`. Both of the tester's scripts showed the bug before the fix, and exit with 0 after it.
