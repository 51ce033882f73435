# K228: the statistics miss the ledger by a token that was in transit

A browser test once showed a `spent` of 100 above the ledger's charge, on a busy host. A model reproduced that difference in Chromium by blocking the downloader's thread for 8 s within a chunk. **It is not fixed.**

| Case | `spent` | Charged | `earned` | Credited |
| --- | --- | --- | --- | --- |
| No stall | 600 | 600 | 540 | 540 |
| The uploader redeems first | **300** | 200 | 180 | 180 |
| The downloader redeems first | 300 | 300 | **180** | 270 |

**Cause.** The uploader ends a pair whose chunk stays unpaid for 5 s, or for 3 s after its `Goodbye`. The downloader then verifies that chunk, and reveals a token that the uploader never gets. It submits the token on the uploader's behalf,
which succeeds only before the uploader's final redemption. Neither side learns the chain's final index. The change of the login in [K33](K33-token-in-the-subprotocol.md), which was under test at the time, is not on this path.

The error is at most the unpaid window of each broken pair. A viewer is never charged more than `spent`, and a lost token never makes the credit less than `earned`.

**Why the clients cannot fix it.** The downloader gets `already_final` whether the uploader had the token or not, and sees the same broken connection in both cases.

| Option | Result |
| --- | --- |
| Delay the uploader's final redemption | It gives the third row, so `earned` is wrong instead. An uploader that closes cannot wait |
| Acknowledge each token between the peers | The acknowledgement can be the lost message. `spent` would then be too low, which is the worse error |
| Longer timeouts | They move the threshold, and give a viewer that does not pay more time |
| The ledger returns the final index | It is exact. But a shard discards the index when it closes the chain, so this needs more state for each chain, and a reply that clients of 0.4.0 cannot decode |

None was built. The first only fixes the order, whose result the third row measures.

**Test.** `TestStatisticsMatchTheLedgerAfterALostToken` is an expected failure in both orders, and requires the two bounds.
