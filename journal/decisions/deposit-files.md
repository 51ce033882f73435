# Reading deposit files

The rule for numbers of over 15 digits is replaced by [Billing states what the ledger cannot know](billing-states-the-total.md).

## Problem

Four kinds of file were misread with exit status 0: rows above the header, `5,000` before a spare column, a `disputable` column, and a reference
`000123` that a spreadsheet saved again as `123`. An import also held the whole file and every row in memory.

## References that lose their zeros

| Option | Verdict |
| --- | --- |
| Refuse references with leading zeros | Simple, but many billing systems export such numbers, and a user who adds a prefix to an imported file credits it twice |
| Hash the number without its zeros | Stored references were hashed with them, so importing an old file again would credit it twice |
| Look up every padded form | About 20 reads for each numeric reference |
| Also claim the number without its zeros, for a claimant derived from the spelling | Chosen |

The ledger already binds each reference to one claimant, so any other spelling conflicts, in either order and through the API too. It needs no
new operation, and one more claim only for padded references. A padded reference that 0.2.0 stored has no such claim until its file is imported again.

## Other references that a spreadsheet rewrites

A later check credited `4711.10`, `+4912`, `'000778`, numbers of over 15 digits, and dates twice. The second claim now covers every spelling of a number,
with one claim for each decimal separator that can read it.

| Kind | Option | Verdict |
| --- | --- | --- |
| Over 15 digits | Take the rounded number as the canonical form | Sequential IDs share it, so all but one would be refused |
| | Claim it within the account, as either "rounded" or "exact" | Chosen: exact numbers coexist, and only the rounded one conflicts |
| Dates, times, formulas, long decimals | Predict the saved form | It depends on the locale and on the current year |
| | Refuse the file | Chosen. Both typed and saved forms are refused, so a locale that the pattern lacks still fails on one of them |

## Amounts with a comma

`x,cash,r,5,000` has the right number of fields if the header ends with a note. Refusing every number after a short amount would refuse
`a,cash,500,123`, whose reference is 123. A row is refused only if it is also valid with the two fields joined.

## Streaming

The file is copied to an unlinked temporary file, checked whole, and then read again to send it. Reading the original twice would fail for a pipe, and
could send rows that were never checked. Repeated references are found by partitioning their digests into files.

| 1.25 million rows, alternating runs on a shared 32-core machine | Time | Peak resident memory |
| --- | --- | --- |
| 0.2.0, rows already deposited | 5.2 s, 5.1 s | 597 MB, 708 MB |
| Streaming, rows already deposited | 4.0 s, 3.8 s | 94 MB, 88 MB |
| Streaming, new rows | 4.7 s | 88 MB |

Under `ulimit -v 1500000`, the static binary checks that file. A binary that is linked with glibc still aborted there, on 32 cores, when it could not create a thread.

Of 122 variants of two sample files, as editors and spreadsheets save them, none was misread. 36 were refused, each with its cause.
