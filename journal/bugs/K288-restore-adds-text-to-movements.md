# K288: a restore added a correction's reference and reason to its later parts

**Found by** a tester, which is a model, in a record of real processes. Nine statements of three accounts, read before a restore, were not prefixes of the final ones.

**Symptom.** After a restore, some movements had a reference and a reason where they had had only the reference's digest. The text was that of their own correction, and no amount, time or order changed.
Removing the text from those 12 movements reproduces all nine recorded hashes.

**Cause.** A correction takes the rest of its amount when the account's open chains are settled, and brokers store no text for those parts. A restore rebuilds the last history files from the entries, and looked up each item's text by its entry, account and reference.
A settlement in the same entry as its correction has the same three values.

**Fix.** The rebuilt file has text only on the items that had it at the brokers, which their order within the entry identifies. `events` still prints the text for such parts, before and after a restore alike.

**Cost.** An index of notes has one more map element for each note. No format changes.

**Test.** `TestRestoreAddsNoTextToASettlementInTheEntryOfItsCorrection` fails without the fix. In a shorter script on real processes, 7 of 100 statements changed before the fix, and none after it. The record's run was not repeated.
