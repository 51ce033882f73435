# K141: a late change of a broker reverses a later one, despite its call ID

**Found by** a tester (a model). The first attempt of a drain was paused in its broker. The repeat succeeded elsewhere, a new call cancelled the drain, and the resumed attempt drained the broker again.

**Cause.** The attempt looked up its call's outcome, and then made the change without a condition. The fix of K86 had put a read of all brokers between the two, which a hung broker stretches to a second.

**Fix.** The members and their version are read before the lookup, and the leader of shard 0 makes the change only at that version. Any change that follows the lookup has raised it. The version also rises when a
replica of shard 0 moves; the caller then gets a retryable code. A leader of 0.4.0 ignores the version. A removal has none, since a removed ID cannot be [added again](K132-removed-host-answers-for-its-id.md).

**Tests.** `TestBrokerChangeThatWasDelayedAfterItsStartUndoesNoLaterOne`, and the refusal in `TestMemberIsAddedDrainedAndRemoved`. The tester's `late-broker-change-with-call-id.sh` exits with 0.
