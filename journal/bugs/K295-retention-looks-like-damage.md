# K295: a reader called a file damaged that the retention had deleted while it ran

**Found by** a tester, which is a model, on real processes with aged snapshots. It showed for the notes of a timeline that a restore had discarded, and for a file of entries behind a stalled consumer of `events`. The command fails, and its repeat succeeds.

**Cause.** A reader judges a missing file by the inventory and the catalog that it read at its start. [K289](K289-replay-ends-early-without-an-error.md) covers only deleted snapshots.

**Fix.** Before it calls such a file damaged, a reader reads the inventory again. If the retention has passed the file, the error says so, and asks for a repeat. The command cannot succeed, since what it was to read is gone.

**Test.** `TestNotesThatTheRetentionDeletesDuringAnAuditAreNoDamage` covers both kinds of file, and fails without the fix.
