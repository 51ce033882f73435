# K228: the statistics miss the ledger by a token that was in transit

A browser test once showed a `spent` of 100 above the ledger's charge, on a busy host. A model reproduced that difference in Chromium by blocking the downloader's thread for 8 s within a chunk.

| Case | `spent` | Charged | `earned` | Credited |
| --- | --- | --- | --- | --- |
| No stall | 600 | 600 | 540 | 540 |
| The uploader redeems first | **300** | 200 | 180 | 180 |
| The downloader redeems first | 300 | 300 | **180** | 270 |

**Cause.** The uploader ends a pair whose chunk stays unpaid for 5 s, or for 3 s after its `Goodbye`. The downloader then verifies that chunk, and reveals a token that the uploader never gets. It submits the token on the uploader's behalf,
which succeeds only before the uploader's final redemption. Neither side learns the chain's final index. The change of the login in [K33](K33-token-in-the-subprotocol.md), which was under test at the time, is not on this path.

The error is at most the unpaid window of each broken pair. A viewer is never charged more than `spent`, and a lost token never makes the credit less than `earned`.

**Options.** The downloader gets `already_final` whether the uploader had the token or not, and sees the same broken connection in both cases.

| Option | Result |
| --- | --- |
| Delay the uploader's final redemption | It gives the third row, so `earned` is wrong instead. An uploader that closes cannot wait |
| Acknowledge each token between the peers | The acknowledgement can be the lost message. `spent` would then be too low, which is the worse error |
| Longer timeouts | They move the threshold, and give a viewer that does not pay more time |
| The ledger returns the final index | It is exact. But a shard discards the index when it closes the chain, so this needs more state for each chain, and a reply that clients of 0.4.0 cannot decode |
| The payer repeats its last token through the gateway, and the uploader waits for it | Built |

**Fix.** `Payer.Abandon` sends each used chain's last token in a release, at once. A payee that closes with unpaid bytes, which is the only case in which a token can be in transit, leaves its chains open until that release arrives, for at most 30 s.
It verifies the token like any other, so it is also paid for the chunk. A downloader whose transfer has just paused for over 3 s abandons the pair even after a `Goodbye`, since the uploader may have ended its drain.
The first version did so after any chunk that took 3 s, which also abandoned the orderly pairs of slow links.

Gateways relay a release only if it decodes as a commitment, so the token takes the place of the signature, and gateways of 0.4.0 need no change. Payees of 0.4.0 ignore it as a repeat. The anchor would have been the natural field,
but a gateway submits the anchor of a viewer that has left, and a false tag counts against the account's limits.

**Rerun.** The case of the table was repeated three times in Chromium after the fix. In all six stalls of 8 s, three in each order, `spent` equalled the charge and `earned` the credit.

**Cost.** One frame with up to three signals for each abandoned pair that has paid. The final redemption of a chain with unpaid bytes can leave up to 30 s later, but still within 57 s.
If the uploader crashes in that wait, the chain's escrow returns at the seal, like that of its open pairs. The web download grew by 3.3 KB with gzip.

**What remains.** The release can be lost too, or come after the uploader has left or stopped waiting, and the table above then still applies. No further message between the two can close that gap, since the last one can always be lost, and an uploader
that leaves cannot wait. Only the ledger's final index could. A token that alone is delayed past an orderly drain is not repeated, because the downloader sees nothing unusual, and a release after every pair would add a frame to each.

**Tests.** `TestStatisticsMatchTheLedgerAfterALostToken`, `TestTokenAfterTheUploadersDrainIsCounted` and, on real gateways and brokers, `TestTokenOfAStalledDownloaderReachesTheUploader` fail without the fix.
`TestChainOfASilentPayerIsFinalizedInTime` and `TestReleaseNeedsItsPayerAndAGenuineToken` cover the wait and a lying payer. `TestStatisticsMatchTheLedgerAfterALostTokenAndRelease` is an expected failure in both orders, and requires the two bounds.

**Ended in 0.6.0.** With [absolute indexes](../decisions/absolute-indexes.md), the payer submits its last token and both sides read the chain's index. The uploader now confirms the end of a pair, so a token that alone is delayed is submitted too.
`TestStatisticsMatchTheLedgerIfTheUploaderLeavesWithoutTheToken` and `TestDownloaderSubmitsItsLastTokenOnlyWithoutAConfirmation` assert that. A payer that gets no reply cannot know its charge, and the manual gives that bound.
