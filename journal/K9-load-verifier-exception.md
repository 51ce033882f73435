# K9: the load verifier's exception is wider than its reason

**Found by** a review (a model). Load runs had reported `unbalanced`, and commits 42d87e4 and 35e06b9 let the verifier accept the refund of an unused chain. A tester (a model) looked for a loss behind those reports, and found none in 2,794 chains under faults.

**Cause.** A gateway cancels the released chains of a viewer that has left, and no client sees that. The verifier allows for it whenever both accounts have ever left, also for chains of their later sessions.

**Open; no fix has been tried.** The exception should need an exit of the payer after the open, and of the payee's session that made the handle. That must be checked against load runs with churn.

**Test.** `TestRefundIsReportedAfterBothPartiesHaveReturned` is expected to fail.
