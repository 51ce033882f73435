# K61: An import in the wrong unit blocked deposits for good

**Found by** a tester, which is a model, in plain use.

**Symptom.** After 600,000 allowances that were 10⁶ times too large, and their full correction, 535,236 correct rows and every later deposit were refused with `overflow`.

**Cause.** The limit that keeps all sums in 64 bits applied to the lifetime sum of deposits, which no correction lowers. The sum of shortfalls had the same limit, so a file of
negative adjustments in the wrong unit would have blocked corrections.

**Fix.** From ledger version 4, the old limit applies to deposits less what was taken back. The lifetime sums had used only half of their range. Amounts of up to 10¹⁰ may now use the other half,
which is at least 460 million of them, and larger ones may not, so a second such import cannot use it up.

| Option | Verdict |
| --- | --- |
| Let the lifetime sums wrap | Differences stay right, but the audit would print negative totals |
| Sums of 128 bits | They appear in every snapshot, report and JSON schema |
| Lower the sums with each correction | The period reports are differences of them, and would lose both movements |

**Cost.** After such an import, a single deposit above 10,000 credits must be split.

**Test.** `TestCorrectedImportInTheWrongUnitLeavesRoomForOrdinaryAmounts`.
