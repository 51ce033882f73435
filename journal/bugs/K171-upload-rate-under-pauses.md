# K171: an uploader that is short of processor time misses two speed goals

Found by a review (a model) of [loosened tests](K93-loosened-fault-tests.md). It is not fixed: it costs only speed, and the controller's constants [trade one goal for another](../decisions/upload-rate.md#scheduling-delay).

| Goal | Case in the model of `peer/uplink_test.go` | Result |
| --- | --- | --- |
| At least 50% of what a link of 3 Mbit/s has to spare | Either end runs for 20 of every 100 ms | 33 to 52%. Release 0.4.0 used 41 to 52% |
| The minimum rate within 15 s of a standing queue of 1 s | The uploader pauses for 400 ms after each second | 914 kbit/s after 15 s, and the minimum within 20 s |

**Cause.** The controller cannot tell a pause from a queue at once, so it holds its rate while the delay is ambiguous.

**Attempts.** Each of these was run against the model's tests, and none was kept, since each fails cases that pass today.

| Change | Result |
| --- | --- |
| A cut keeps at least 35% of the rate, not 50% | It yields within 15 s, but the lowest usage falls to 25% |
| A cut keeps at least 65% | One case rises from 33 to 49%, but another falls to 39%, and yielding takes over 20 s |
| A pause counts up to 55 ms, not 40 | The lowest usage stays 33%, and four more cases miss their limits on usage or delay |
| The rate grows by 5% a second after a cut, not 2.5% | The lowest usage stays 33%, and one more case misses those limits |

**Tests.** `TestUplinkYieldsToAQueueDespitePauses` and `TestUplinkYieldsToAStandingQueueDespitePauses` have their original limits. Three and two of their cases are expected failures,
and must still reach 30% and 20 s.

**With [the controller that remembers its throughput](../decisions/uplink-delay.md),** every case yields within 15 s, and a throttled downloader leaves 88 to 95% in use. Two cases remain, in which the uploader itself
runs for 20 of every 100 ms. They use 48 and 49%. Subtracting two thirds of the uploader's own lateness in place of half gave 70 to 89%, but a delay of up to 329 ms.
