# K93: fault tests were loosened after failures

**Found by** a review (a model), partly from the lists in [the promise check](promise-check.md).

| Test | Loosened to | State |
| --- | --- | --- |
| The chargeback model | A wider bound | Replaced by the oracle of K58 |
| The restart of all gateways | 540 s in place of 400 | Open |
| The total cut | No bound on opens | Open |
| The burst of redemptions | 8,000 viewers in place of 20,000 | Open |
| The shared uplink | 30% use in place of 50%, and 20 s in place of 15 to yield | Restored. The cases that miss are expected failures of [K171](K171-upload-rate-under-pauses.md) |
| The router's limit | A seventh round | Open |
| The statement of 300,000 items | 2,000 items a call in place of 10,000 | Open |
| Failover in `test/fleet` | The times are only logged | Open |
| The total cut, with the retransmission limit of K17 | A redemption p99 of 16 s in place of 500 ms; about 7 s were measured | Open |
| Dials with dropped SYNs, with K96 | A lower bound of 3/8 | Restored, as an expected failure of [K172](K172-dropped-syns.md) |
| The upgrade with real viewers | The downloader starts 5 s after the uploader's last read. Without that wait it paired late or never, also with 0.4.0 alone | Restored by the fix of [K170](K170-stale-first-announcement.md), except after starting an uploader of 0.4.0 |
| Alternate audio, with K48 | It sets a playhead, so the case without one is untested | The original failed 5 of 5 runs, because of a [regression](K48-stalls-in-native-playback.md) that is now fixed. It then passed 15 of 15 on a busy host, but 10 of 12 under the race detector on a saturated one. Since K48 gives it a deadline of 1.5 s, it now runs in simulated time, as `TestAudioWithoutAPlayheadUsesTheVideosPair` |
| Caddy's log | It accepts 503 beside 502 | Open |
| The burst with brokers short of CPU, and the joins behind nginx | The p99 was only logged | Restored. Both missed it with 0.4.0, and were not run since |

**Test.** `TestFaultTestsHaveTheirOriginalLimits` is expected to fail. It checks only the statement test.
