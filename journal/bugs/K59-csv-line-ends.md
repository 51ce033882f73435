# K59: a CSV file with CR line ends imports nothing

**Found by** a tester (a model). A file in Excel's format "CSV (Macintosh)", with a line feed in one cell or CRLF after its last row, printed "Applied 0 deposits" and exited with 0.
`pay-invoices` and `reconcile` use the same reader.

**Cause.** The reader guessed the file's line end: carriage returns counted only if the first MiB had no line feed. After a wrong guess the whole file was one header, which had the
required columns and no rows.

**Fix.** The guess is gone. `DecodeText` turns CRLF and a lone CR into LF while the file is copied, so any mixture of line ends gives the rows of a clean file. A lone CR inside a
quoted cell becomes LF too, as CRLF there always did.

**Not chosen.** Deciding by the header's line end still fails for a file whose header and rows end differently. Refusing a file without rows would break a daily import on a day without deposits.

**Tests.** `TestReadSavedForms` has the tester's two files, and one whose header alone ends in LF. Without the fix, the first two give no rows and no error. `TestDecodeTextJoinsLineEndsAcrossReads`
splits CRLF between reads. `csv-macintosh-rows-dropped.sh` exits with 0.
