# K143: A late copy of a bill amount wrote an erased name to the logs again

**Found by** a tester, which is a model, who examined the fix of [K56](K56-late-copy-reverses-a-write.md).

**Symptom.** The ledger skipped the copy, but the name was in every broker's log.

**Cause.** The leader puts the name into the entry before the ledger decides, as with the notes of [K113](K113-repeated-import-after-an-erasure.md).

**Fix.** The leader blanks the name, and omits the note, of a write whose outcome it has stored.

**Test.** `TestRepeatedWriteLeavesItsNoteOutOfTheLog`.
