# K225: the exact repeat of a deposit of 0.2.0 can be a conflict

**Found by** a tester (a model). Release 0.4.0 has it too.

**Symptom.** Release 0.2.0 credited the references `127` and `127.0` to two accounts. After the upgrade, the exact repeat of the second is `conflict` instead of a duplicate. No money moves.

**Cause.** The other spellings are checked and claimed before the ledger sees that the account has used this one.

**Fix.** After a conflict of spellings, the broker asks whether the account has used exactly this reference. If so, the ledger answers from its record, which moves no money.
Late copies get the same answer, since a reference whose spelling conflicts can never become used.

**Cost.** One more operation for each item that conflicts.

**Test.** `TestRepeatOfASecondSpellingOfTheOldestReleaseIsADuplicate` failed before the fix, as did the tester's script.
