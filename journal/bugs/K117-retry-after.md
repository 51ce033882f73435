# K117: statuses 503 and 504 had no `Retry-After`

A tester, which is a model, found it on 0.4.0, during an outage of the ledger. Only `overloaded` named a delay. A page of another origin could not read the header on any status either.

A retryable status without a delay now gets 1 s, and the header is exposed. `TestRetryableStatusesHaveRetryAfter` covers both, and the tester's script passes on the real programs.
