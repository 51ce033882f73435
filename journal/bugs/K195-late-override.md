# K195: A late copy of an override, or of a gateway host's removal, took effect

**Found by** a review by a model, of the fix of [K56](K56-late-copy-reverses-a-write.md). The tests then showed both on real processes.

**Symptom.** A copy of an override that arrived during a later outage of the shard overrode it again, also if the call had been refused. That can lose acknowledged writes which
the operator had not agreed to lose. A repeat after a lost reply answered 409. A copy of a removal hid a host that had come back and died again.

**Cause.** Neither stored an outcome, because both had to work while shard 0 does not serve.

**Fix.** The entry that starts the generation also stores the call's ID, in the overridden shard itself, and the chosen broker looks for it in its own replica first. A refusal is stored in that shard too.
While the shard does not serve, it cannot be, so the answer is 504, as for every admin write that may be repeated.
`broker override` therefore tried for 30 s if the chosen broker was down, and ended with `unknown`. It now refuses that case before it sends or records anything. The removal of a host is now stored like a change of the settings.

**Cost.** `gateway remove` of a host needs shard 0.

**Tests.** `TestLateCopyOfAnOverrideStartsNoGeneration`, `TestOverrideFromAStoppedBrokerSaysThatItHasNoEffect` and `TestLateCopyOfTheRemovalOfAGatewayHostRemovesNoLaterOne`.
