# K113: A repeated import wrote an erased account's references to the logs again

**Found by** a tester, which is a model, in plain use.

**Symptom.** After an erasure, the repeat of an old import put the text of the account's references into every broker's log, until that segment was recycled.

**Cause.** A duplicate is a log entry too, and carried its note, although it has no event that could use it.

**Fix.** The leader leaves the note out if the reference is known to be used, or the deposit to be charged back. Notes are outside the hashed state, so this needs no ledger version.

**Cost.** One more lookup in memory for each write with a reference.

**Test.** `TestRepeatedWriteLeavesItsNoteOutOfTheLog`.
