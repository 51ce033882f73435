# K91: the status page shows false figures

**Found by** a tester (a model), in a browser. After two paused brokers resumed, the page showed 63,875 requests a second where the load was 5,571. A page that was started before the brokers showed
"The audit could not run" minutes later. After a latency above the last bucket, the peak read "≤ 10,000 ms".

**Cause.** The first is from reading, and was not reproduced on a page: a resumed process answers two scrapes at almost the same time, so its backlog was divided by a tiny interval. A failed audit was kept until somebody looked.
The peak kept the text of the first sample with the highest value.

**Fix.** A rate's interval is at least half the time between the two observations. A fixed minimum of 1 s failed `TestFiguresAgreeWithABenchReport`, which observes more often. An audit that failed during an
outage is not shown once the ledger serves. "Above" wins over "at most" for equal values.

**Tests.** `TestScrapesThatEndTogetherGiveNoFalseRate`, `TestAuditThatFailedInAnOutageIsNoProblemAfterIt` and `TestPeakAboveTheLastBucketIsNoUpperBound`.
