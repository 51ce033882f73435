# K171: an uploader that is short of processor time misses two speed goals

Found by a review (a model) of [loosened tests](K93-loosened-fault-tests.md). It is not fixed: it costs only speed, and the controller's constants [trade one goal for another](upload-rate.md#scheduling-delay).

| Goal | Case in the model of `peer/uplink_test.go` | Result |
| --- | --- | --- |
| At least 50% of what a link of 3 Mbit/s has to spare | Either end runs for 20 of every 100 ms | 33 to 52%. Release 0.4.0 used 41 to 52% |
| The minimum rate within 15 s of a standing queue of 1 s | The uploader pauses for 400 ms after each second | 914 kbit/s after 15 s, and the minimum within 20 s |

**Cause.** The controller cannot tell a pause from a queue at once, so it holds its rate while the delay is ambiguous.

**Tests.** `TestUplinkYieldsToAQueueDespitePauses` and `TestUplinkYieldsToAStandingQueueDespitePauses` have their original limits. Three and two of their cases are expected failures,
and must still reach 30% and 20 s.
