# K273: distinct numeric references of over 15 digits can conflict

**Found by** a tester, which is a model, on real processes. Release 0.4.0 has it too. One account got the references 2027010900000001 to 2027010900000020. Those that end in 0 were refused with `conflict`.

**Cause.** A spreadsheet keeps 15 digits, so 2027010900000009 can come back as 2027010900000010. The ledger [refuses that pair](../decisions/deposit-files.md) within an account, since it would credit one deposit twice.

**Open, and no complete fix exists.** A new deposit with the second number and the rounded copy of the first can be the same request, byte for byte, so both get the same answer. A refusal is reported and can be repeated under
another reference, whereas a second credit is silent. Exempting callers that send JSON would not do, because `deposit --csv` and any billing program that reads a saved file send JSON too.
Comparing the amounts would accept some of the distinct deposits, but the ledger stores only digests of the claims, and claims of earlier releases have no amount.

**Test.** `TestConsecutiveLongNumbersAreDistinctReferences` is expected to fail.

**Ended in 0.6.0.** The ledger no longer guesses: distinct numbers are distinct references. The importer, which is the only part that reads saved files, [refuses a number that may be rounded](../decisions/billing-states-the-total.md#long-numbers) unless billing states that the file is exact.
`TestConsecutiveLongNumbersAreDistinctReferences` and `TestRoundedCopyOfAnImportedFileIsRefused` assert both halves.
