# K112: two stray quotes drop rows of a CSV file

**Found by** a tester (a model). With ditto marks in a column of notes, 3 of 5 deposits were applied, and the import exited with 0. With that column in the middle, a deposit even got the next row's reference.

**Cause.** The file is valid CSV: all between two quotes is one cell.

**Fix.** A row that spans several lines is refused, with its line number, if two of those lines are deposits by themselves. A note that merely has a line break is still accepted.
The first version joined the fields and split them again at every comma, so a second tester (a model) got past it with a quoted name such as "Smith, Alice". Only the cell with the line break is split now.
A third tester (a model) put the marks in `account` or `reference`, so that neither line was a valid deposit. A line now counts if it has all required columns and a number as its amount.
A fourth (a model) put one mark in `amount`, so an empty amount counts too. It also saved the marks from a spreadsheet, which quotes them, so a required cell that holds only quotes is refused.
The wider rule then refused an address in a note, so a line also needs a valid or empty class.

**Tests.** `TestDittoMarkIsNoAccountOrReference` and `TestStrayQuotesHideNoRow`, with the column first, in the middle and last. The testers' `csv-stray-quotes-drop-rows.sh` and `csv-ditto-marks-in-required-column.sh` exit with 0.
