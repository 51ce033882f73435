# K10: A padded reference of 0.2.0 was credited twice, and a late retry was called a duplicate

**Found by** a review by a model. A tester, which is a model, then showed both on real processes.

## The padded reference

**Symptom.** Release 0.2.0 stored `000123`. After the upgrade, the same file, saved by a spreadsheet with `123`, was credited again.

**Cause.** Later releases also claim the canonical form of a number, but 0.2.0 did not. The ledger has only digests, so no migration can add those claims.

**Fix.** If a shard had accounts before version 4, a write with a numeric reference first checks that its account has used no padded form of up to 20 digits, and none of `+123`, `'123`, `123.0` and `123.00`. Checking the claims in place
of the deposits would be wrong: a refused spelling leaves a claim too, and would turn the repeat of an accepted one into a conflict.

**Cost.** In an upgraded cluster, a reference of 7 digits adds 17 operations. The ledger does not record whether it ever ran 0.2.0, so clusters that began with 0.3.0 or 0.4.0 pay this too. References that start with a letter cost nothing.

**What remains.** Other spellings that 0.2.0 stored, such as `123e1` for `1230`, and a padded number of another account, are not found. A digest can only be
looked up by guessing its text, and a number has unboundedly many spellings, so no complete fix exists.

## The late retry

**Symptom.** After 65,536 later calls, a retry with the same `Chunkpay-Call-Id` reported its own deposit as a duplicate.

**Cause.** A shard kept 32,768 to 65,536 groups of write IDs, however young.

**Fix.** From version 4 it also keeps those of the last 24 hours, up to 262,144. Requests carry no expiry and memory is finite, so a limit remains.

**Tests.** `TestPaddedReferenceOfTheOldestReleaseConflictsWithItsNumber` and `TestRecentWritesAreKeptForTheRetention`.

`TestSignedReferenceOfTheOldestReleaseIsAmongTheCheckedForms` lists the forms. `TestScientificReferenceOfTheOldestReleaseIsAmongTheCheckedForms` shows what remains, and is expected to fail.

**A limit since 0.6.0.** Importing the files of 0.2.0 once more claims their canonical forms, which ends the first part. [The manual](../../docs/finance.md#limits) has that step and both bounds.
`TestRepeatedImportOfTheOldestReleaseProtectsEverySpelling` and `TestRareSpellingIsFoundOnlyThroughItsCanonicalForm` replace the expected failure.
