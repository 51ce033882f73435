# K276: `events --after` omitted deposits once the retention had deleted an override

**Found by** a tester, which is a model, on real processes.

**Symptom.** A reader stored the cursor 0-95, an override continued from entry 13, and the retention deleted the first timeline. The reader resumed with status 0, and never received 40 of the 60 deposits after the override.

**Cause.** The events of deleted entries come from the history, from the cursor's entry count on. The later timeline had reused the counts below it, and only a replay across that fork showed where it began.

**Fix.** The steps of [K256](K256-reconcile-since-skips-returned-operations.md) keep the shared entry count of each gap, and the reader starts at the lowest one after its cursor. That also covers an abandoned restore. After a rollback, it also
gets the items that are later than the lost ones. A gap that an earlier release has archived has no step, so the start of a higher generation than that of the cursor's timeline counts too.

**Cost.** Every gap has a step, also one that adds no later time.

**Test.** `TestEventsResumeAfterTheRetentionHasDeletedAFork` has those four cases, and each fails without the fix. The tester's script passes.
