# K225: the exact repeat of a deposit of 0.2.0 can be a conflict

**Found by** a tester (a model). Release 0.4.0 has it too. **It is not fixed.**

**Symptom.** Release 0.2.0 credited the references `127` and `127.0` to two accounts. After the upgrade, the exact repeat of the second is `conflict` instead of a duplicate. No money moves.

**Cause,** from reading. The other spellings are checked and claimed before the ledger sees that the account has used this one.

**Why it is open.** It was found too late for a tested fix. A conflict of spellings could be dropped if the account has used the exact reference, but that must agree with the stored outcomes of late copies.

**Test.** `TestRepeatOfASecondSpellingOfTheOldestReleaseIsADuplicate` is expected to fail.
