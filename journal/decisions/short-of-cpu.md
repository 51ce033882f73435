# A broker that is short of CPU hands over

## The problem

In [the full-size run](where-the-time-goes.md), one broker lost 5 of its 8 cores to other tenants. Its mean entry took 223 ms and the others' 34 ms, and it kept its shards for a minute while they were 43% idle.
It answered every heartbeat, so no election helped. When its disk looked hung, it handed over, and took the shards back 27 s later. Its titles never moved.

## The signal

| Option | Verdict |
| --- | --- |
| Timers that fire over 50 ms late, as in the prototype | It needs no load, so it still works after the handover. But it has no comparison, so a busy machine would degrade every broker in turn. It probably also misses the full-size case, in which stolen time came in short slices and the delay was a queue |
| Steal time, run-queue time and the cgroup's throttling | Three sources that exist only on Linux. None says whether the loss matters, and none shows a stopped process. Not built |
| The latency of entries | It includes the distance to the other replicas, so a leader would yield when its nearest follower fails |
| That latency less the shard's fastest commit | The fastest commit is out of date for some seconds after such a failure, which is long enough for a handover. Rejected before it was built |
| **That latency less each entry's own commit, or three times the timers' lateness if that is more** | Chosen. The first part shows a queue, and the second a shortage without load |

The timers' delays are random, because a fixed period can stay in phase with the 100 ms of a CPU quota. Imports keep a queue on purpose, so only viewers' entries count.

## The decision

Raft's health already moves leadership to a healthier node, but only compares levels. If three busy brokers cross a threshold one after another, each handover overloads the rest.
So brokers send each other their delay, and one yields only if it is three times slower than most of the others. The reports use the routers' connections. Raft's frames have no room for a field, and a control call costs a starved broker a TLS handshake.

A broker that is only slightly over its capacity passes that test too, and its handover would overload the others. So it resumes once a broker that took over is about as slow, and may not yield again during the hold.
A shortage may also vanish with the load, as under a quota. The hold therefore doubles. In the model of `shortage_test.go`, either case causes 8 handovers in the first hour.

Titles follow a *rank* that each broker sends to the gateways, which also serves the [leader zones](zones.md). A tracker is never withdrawn, so the last one still serves. A gateway treats a new rank as a new tracker, which repeats the waiting searches elsewhere.

## Measurements

These are `finale.json` at scale 0.004 with a budget of 0.75 packets per viewer-second, as in [the baselines](burst-baselines.md), on 2 or 3 reserved cores of a busy host. The shortage lasts 45 s.
"Before" and "after" differ only by this change, and have the client of 0.5.0's retries unless marked. **Each figure is one run.** Every run passed, without a violation.

| Shortage of one broker | First commitment's p99 before | After | Handovers |
| --- | --- | --- | --- |
| It runs 1.5 ms in every 100 | 803 ms | 319 ms, and 332 ms with the later client and seed 2 | 1, and it resumed 73 s later |
| It runs 30 ms in every 100 | Not run | 324 ms | 1, and it resumed 71 s later |
| It shares a core with busy loops, at nice 17 | 438 ms | 307 ms | 1, and it resumed after 30 s, without a second one |
| The same at nice 10, which delays nothing | Not run | 274 ms | 0 |
| All three run 10 ms in every 100 | Not run | 467 ms | 0 |

The baselines had failed the first scenario twice, on a busier host. Here the old code passed once, so the gain is in the latency and not in the verdict.
In about 110 process tests, at a load average of 55 to 75 on 14 cores, the only handover was that of the test that causes one.

The case that started this, a queue in a broker with several cores and a full load, has **not** been reproduced. These runs are too small to form such a queue, so they probably all tripped the timers.

## A wrong guess

Routers ignore a packet of an unknown kind, so both new packets went to every router. That rule was newer than release 0.5.0, whose routers end the connection. Released gateways then lost every upgraded broker,
which `TestRollingUpgradeFromTheReleaseFailsNoRequest` showed. The packets now need the hello's flag for extensions.
