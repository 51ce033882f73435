# K9: the load verifier's exception is wider than its reason

**Found by** a review (a model). Load runs had reported `unbalanced`, and commits 42d87e4 and 35e06b9 let the verifier accept the refund of an unused chain. A tester (a model) looked for a loss behind those reports, and found none in 2,794 chains under faults.

**Cause.** A gateway cancels the released chains of a viewer that has left, and no client sees that. The verifier allowed for it whenever both accounts have ever left, also for chains of their later sessions.

Every viewer leaves at the end of a run, so that held for every unused chain.

**Fix.** The verifier records each exit's span. It accepts such a refund only if the payer's session that opened the chain has ended, and the payee's session with that handle had begun to
leave within 30 s after that. A gateway tries once, 3 s after the payer's exit.

**Measured.** `churn.json` and `faults.json` at scale 0.002 had no violation with the stricter rule.

**Test.** `TestUnseenRefundNeedsTheExitsOfTheChainsOwnSessions`. The earlier rule accepts its four wrong refunds.
