# K168: A change of the settings could answer `conflict` after its own effect

**Found by** a review by a model.

**Symptom.** The reply to the change was lost, and another change followed before the broker or the caller repeated it. The repeat answered 409, which promises no effect.

**Cause.** A repeat was recognized only if the current settings were equal to its own. The outcome of [K56](K56-late-copy-reverses-a-write.md) is stored only once an attempt has ended.

**Fix.** The record of the settings holds a digest of the last 64 calls that changed it, which is stored atomically with each change. A repeat finds its digest, and returns the current settings.

A repeat without `Chunkpay-Call-Id` could not be told from a new call with an old revision. Since [K140](K140-late-write-without-a-call-id.md), the header is required.

**Cost.** At most 1.2 KB in the record.

**Test.** `TestRepeatOfAnAppliedChangeIsNoConflictAfterLaterChanges`.
