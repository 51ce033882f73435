# K51: a full or hung wallet store broke `Spend` and `Close`

Found by a tester (a model), with a full tmpfs and with a FIFO as the temporary file.

**How it showed.** On a full disk, `Spend` returned a raw error, so the caller could not tell whether it had paid. With a hung disk, `Spend` and `Close` ignored their contexts.

**Cause.** The store was called synchronously, and its errors were passed on without an outcome.

**Fix.** The store runs in a goroutine, and a call waits for it until 3 s after the end of its context. It cannot return at once, because a `Close` that has timed out on
the network must still save. A spend whose first save fails returns `ErrNotSpent`, since a request without a session can never be sent. If the second save fails
and the request cannot be removed either, the store may hold it, so it stays pending, and `ResumeSpend` saves it before it sends it.

**Cost.** One goroutine for each such call.

**Tests.** `TestHungStoreDoesNotBlockSpendOrClose` and `TestSpendOnAFullDiskHasATrueOutcome`.
