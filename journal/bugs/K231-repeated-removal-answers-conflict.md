# K231: a concurrent repeat of a broker's removal answered `conflict`

**Found by** a tester, which is a model. The removal of a hung broker takes about 2 s. A repeat with the same call ID in that time answered 409, which promises no effect, and later attempts got that stored refusal, although the broker was gone.

**Cause.** Each attempt decided on the members that it had read at its start, and the leader refuses to remove a node that is no member.

**Fix.** After a refusal, the attempt reads the members again, and goes on if the broker has left them. That also works with a leader of release 0.4.
An addition had the same mistake if another change of the settings followed the first attempt's. It now answers a retryable code if the revision has moved. That twin was found by reading, and `TestDelayedAttemptOfAnAdditionIsNotRefused` fails without its fix.

The tester also saw a change of the settings that named a future revision: one attempt was refused, and a concurrent one succeeded once that revision had come. A refusal that could turn valid is now written to the record of the settings,
by the same comparison as a change, so only one of the two can win. That costs one write for such a refusal, and up to 1.2 KB in the record.

**Tests.** `TestAttemptOfARefusedChangeStaysRefusedOnceItWouldBeValid`, and `TestConcurrentAttemptsOfARemovalAllSucceed` with real processes, which passes only after a round whose attempts overlap. The tester's script passes.
