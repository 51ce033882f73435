# K65: A period close answered 503 after closing

**Found by** two testers, which are models, on real processes.

**Symptom.** With a broker paused just after the commit, `POST /v1/periods/N/close` answered 503, which promises no effect, although the period was closed.

**Cause.** The route returned the failure of the report's read unchanged. Changes of settings and brokers had the same shape.

**Fix.** Once a route has logged the start of its write, every retryable failure becomes `unknown`, with status 504. That is decided in one place for all routes.

**Cost.** Some requests that had no effect now answer 504 in place of 503. The caller repeats both alike.

**Test.** `TestFailureAfterTheStartOfAWriteNeverDeniesItsEffect`.
