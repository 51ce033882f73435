# K93: fault tests were loosened after failures

**Found by** a review (a model), partly from the lists in [the promise check](promise-check.md).

| Test | Loosened to | State |
| --- | --- | --- |
| The chargeback model | A wider bound | Replaced by the oracle of K58 |
| The restart of all gateways | 540 s in place of 400 | Open |
| The total cut | No bound on opens | Open |
| The burst of redemptions | 8,000 viewers in place of 20,000 | Open |
| The shared uplink | 30% use in place of 50% | Open |
| The router's limit | A seventh round | Open |
| The statement of 300,000 items | 2,000 items a call in place of 10,000 | Open |
| Failover in `test/fleet` | The times are only logged | Open |

**Test.** `TestFaultTestsHaveTheirOriginalLimits` is expected to fail. It checks only the statement test.
