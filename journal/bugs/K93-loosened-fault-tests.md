# K93: fault tests were loosened after failures

**Found by** a review (a model), partly from the lists in [the promise check](../decisions/promise-check.md).

| Test | Loosened to | State |
| --- | --- | --- |
| The chargeback model | A wider bound | Replaced by the oracle of K58 |
| The restart of all gateways | 540 s in place of 400 | Restored. With its original queue of 0.1 s, some runs miss the 400 s, which are now an expected failure of [K174](K174-overload-latency-goals.md). The case with a queue of 2 s was added with 540 s and keeps them |
| The late join wave | 210 s for the connections alone, in place of the connections and the p99 | Its 150 s for both are an expected failure of [K17](K17-long-packet-queue.md) |
| The total cut | No bound on opens | Restored, as an expected failure of [K174](K174-overload-latency-goals.md) |
| The burst of redemptions | 8,000 viewers in place of 20,000 | Restored, with its 5 s. Its 500 ms are an expected failure of [K174](K174-overload-latency-goals.md), and 45 s are enforced. The smaller bursts stay |
| The shared uplink | 30% use in place of 50%, and 20 s in place of 15 to yield | Restored. The cases that miss are expected failures of [K171](K171-upload-rate-under-pauses.md) |
| The router's limit | A seventh round | Restored. A timeout now also lowers a limit that has not been reached |
| The statement of 300,000 items | 2,000 items a call in place of 10,000 | Restored, with no change to the system. It passed 3 of 3 runs under the race detector on a busy host, in 41 to 113 s of its 180 |
| Failover in `test/fleet` | The times are only logged | It had only ever required completion within a minute. Native clients now have 20 s, and 6 s with `-max-failover-time 6s` and in the client's simulated tests |
| The total cut, with the retransmission limit of K17 | A redemption p99 of 16 s in place of 500 ms; about 7 s were measured | The 500 ms are an expected failure of [K174](K174-overload-latency-goals.md). The 16 s remain as a further check |
| Dials with dropped SYNs, with K96 | A lower bound of 3/8 | Restored, as an expected failure of [K172](K172-dropped-syns.md) |
| The upgrade with real viewers | The downloader starts 5 s after the uploader's last read. Without that wait it paired late or never, also with 0.4.0 alone | Restored by the fix of [K170](K170-stale-first-announcement.md), except after starting an uploader of 0.4.0 |
| Alternate audio, with K48 | It sets a playhead, so the case without one is untested | The original failed 5 of 5 runs, because of a [regression](K48-stalls-in-native-playback.md) that is now fixed. It then passed 15 of 15 on a busy host, but 10 of 12 under the race detector on a saturated one. Since K48 gives it a deadline of 1.5 s, it now runs in simulated time, as `TestAudioWithoutAPlayheadUsesTheVideosPair` |
| Caddy's log | It accepts 503 beside 502 | Replaced by two cases, which require 502 without checks and 503 after failed ones, and which also read the debug log |
| The burst with brokers short of CPU, and the joins behind nginx | The p99 was only logged | The 500 ms are expected failures of [K174](K174-overload-latency-goals.md), as they now are for the other joins. The burst had missed them in most runs of 0.4.0. 2 s are enforced, and 10 s behind nginx |
| `TestCongestionEnds` with a queue of 20 s | Added with K17, and first run later | Its 150 s were an expected failure of [K17](K17-long-packet-queue.md). They are now enforced, as are its 300 s |
| The starved leader of K23 | For a short time, it was repeated until it passed, and then skipped at a timeout | It has one attempt, which must succeed |
| The history checker, with K144 | A later chargeback hid a stale read after an earlier one | Only chargebacks that were called before a read ended may be pending in it |
| The ledger's model, with K215 | Each chargeback of earlier cash could take too little by all of the account's earlier corrections. Three planted bugs passed | It needs a shard that has had debt, is limited by the account's other disputable deposits, and counts each later correction once. Within version 2, which stored no order, every correction counts as later, as in the ledger. `TestChargebackAfterACorrectionAtVersion3IsExactWithoutDebtOrASecondDeposit` and `TestChargebackSparesACorrectionOfVersion3OnlyOnce` catch the three |

**An intermittent failure.** `TestHAProxyPrefersASlowHostToAHungOne` failed once on a busy host. Its slow host is a handler in the test's process, where another test made 2,000 TLS handshakes at the same time.
On two cores with the race detector, it failed 2 of 4 runs beside that flood, and 0 of 8 without it. Pausing or starving HAProxy did not fail its checks. The flood now runs alone.
