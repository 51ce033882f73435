# K135: `events` accepted the cursor of a lost timeline

A tester, which is a model, found it while checking the fix of [K81](K81-reports-with-silent-gaps.md). After a restore from another copy, `events --after` printed 82 of 145 new deposits, with status 0.

The cursor was before the start of the copy's timeline with the same number, so the replay never compared its hash. Such a cursor is now refused.

`TestCursorBeforeTheStartOfItsTimelineIsRefused` shows it, and the tester's script passes.
