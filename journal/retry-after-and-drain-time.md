# Statuses without `Retry-After`, and a drain of more than 20 s

A tester, which is a model, found both on 0.4.0, and its scripts for them now pass on the real programs.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| During an outage of the ledger, statuses 503 and 504 had no `Retry-After`, and a page of another origin could not read that header on any status | Only `overloaded` named a delay, and the header was not exposed | A retryable status without a delay gets 1 s, and the header is exposed | `TestRetryableStatusesHaveRetryAfter` |
| A gateway took 25.6 s to stop | The drain of HTTP requests took up to 5 s before the 20 s of the viewers began | Both share one deadline | `TestDrainEndsAtItsDeadline` |
