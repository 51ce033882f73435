# K140: Without a call ID, a short partition still let a late unfreeze reverse a freeze

**Found by** a tester, which is a model, who examined the fix of [K56](K56-late-copy-reverses-a-write.md).

**Symptom.** A broker was cut off for 1.6 s just after it had received an unfreeze. The caller closed its connection, repeated the call elsewhere, and froze the account. Up to 7 of 16 accounts were unfrozen again.

**Cause.** The broker took an open connection as proof that its read of the entry count preceded any repeat. But the partition delayed the read and the caller's close alike.

**Fix.** That proof counts only if the read ends within 500 ms of the request's arrival. Otherwise the write also carries a count that the broker had read before the arrival. If an equal write lies between the
two, it may be the repeat, so the ledger does not execute this one. A caller that still waits gets 504 and repeats, and the broker then has a later count. Failing every slow request would have failed callers at each change of leader.

**What remains.** A request that the network delivers after its repeat, with its close delayed even more, looks like a new call. Only `Chunkpay-Call-Id` can tell them apart. Requiring it would break every caller of 0.4.0 that omits it.

**Test.** `TestWriteWhoseEntryCountMayFollowItsRepeatIsNotExecuted`.

`TestRequestWithoutACallIDThatArrivesAfterItsRepeatChangesNothing` shows what remains, and is expected to fail.
