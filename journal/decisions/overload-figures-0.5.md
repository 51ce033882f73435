# The overload scenarios of release 0.5.0

These are the results of `scripts/test-overload.sh`. Each scenario ran three times directly and once each behind HAProxy and nginx, with the audience of `finale.json` and a round trip of 40 ms.

The figures are of release 0.5.0, for 8,000 viewers under a packet budget of 1.5 times their demand. Up to 17 runs shared a virtual machine of 32 cores with other work, at a load average of 20 to 460.
No run had a violation or a pending redemption. Each figure is one run, in seconds from the end of the fault. Viewers count as served once that share stays connected, and the p99 of their requests is at most 500 ms in every later window of 10 s.

| The budget falls to a tenth for 30 s | Proxy | 95% connected | 95% served | Its goal | 99% served; the goal is 300 |
| --- | --- | --- | --- | --- | --- |
| Queue of 0.1 s | None, HAProxy, nginx | Throughout | 71, 85, 99 | 120 | 77, 114, 130 |
| Queue of 2 s | None, HAProxy, nginx | 53, 70, 58 | 94, 86, 104 | 120 | 94, 97, 104 |
| Queue of 10 s | None | 50, 97, 49, **187** | 109, 104, 136 | 150 | 115, 123, 136 |
| | HAProxy | 47, 45, 50 | 108, 102, 103 | 150 | 108, 102, 103 |
| | nginx | 60, 52, 60 | 102, 100, 106 | 150 | 102, 100, 159 |
| Queue of 20 s | None | 64, 49, 113 | 111, 104, 132 | 150 | 117, 104, 142 |
| | HAProxy | 54, 53, 58 | 111, 110, 109 | 150 | 111, 115, 109 |
| | nginx | 81, 59, 86 | **310**, 109, 108 | 150 | **310**, 109, 120 |

Both misses came while the load exceeded 300. The run with 187 s had 99% connected after 215 s, and its test ended before the other figures. The one with 310 s had 99% connected after 106 s, and a p99 of 663 ms in one of its last seconds.
Seven further runs do not count, because the host was so busy that they measured two to four times the usual demand, and so had too large a budget. The test logs that demand, which should be about 1,800 to 2,050 packets a second.

| Every gateway restarts: time until 99% are connected | Goal | No proxy | HAProxy | nginx |
| --- | --- | --- | --- | --- |
| Queue of 2 s | A steady rise within 540 | 310, 380, 360, 340 | **350** | **370** |
| Queue of 0.1 s | A steady rise within 400 | 330, 360, 370, 380, and **twice over 390** | 380 | 320 |
| The same, observed for longer | | 350, 370, 400 | | |
| The same with release 0.4.0 | | 280, 310, 310 | | |

The two bold runs were not steady: their counts fell once, by 7 and 32 viewers.

| Scenario | Figure | Goal | Result |
| --- | --- | --- | --- |
| 1,200 viewers join in 60 s, and a short cut fills a queue of 10 s | 95% served, in a run that ends after 170 s | 150 s | 145 s |
| The same, with that cut at the end of the wave | 95% connected, in 8 runs | | 127 to 161 s |
| | 95% served, in a run that ends after 230 s | 150 s | **145 to 218 s** |
| | 95% served, observed for 480 s | | 311, 319, 350 s |
| A total cut of 40 s, without a budget; no proxy, HAProxy, nginx | p99 of requests 5 to 15 s after it | 500 ms | 6.7, 7.7, 6.9 s |
| | 99% served | 45 s | 19, 19, 21 s |
| 540 joins a second, with gateways short of CPU | Admitted each second | 80% of the best run | 128, 109, 67; release 0.4.0 beside them had 152, 133, 91 |
| | p99 of redemptions | 500 ms | 360, **520, 516 ms**; release 0.4.0 had 401, 459, 426 ms |
| The same, with all seven runs at once at a load of 190 | Admitted each second | 80% of the best run | **32 to 68** |
| | p99 of redemptions | 500 ms | **549 ms to 1.2 s**, and 2.1 s behind nginx |
| 8,000 of 9,600 viewers leave in 8 s | p99 of first commitments, with brokers short of CPU | 500 ms | **1,049, 532, 631 ms.** The second run overloaded the brokers less than its test requires |
| | The same, short of bandwidth | 500 ms | 434 ms |
| 20,000 of 24,000 viewers leave in 5 s | The same, short of CPU and short of bandwidth | 500 ms | 7.5 s, 33 s, with an earlier build of this release |

After a join wave, the larger audience fills the budget again while it replaces its pairs, so some requests are slow long after the viewers have connected. The run of 170 s ends before that.
The joins and the bursts depend on the speed of the host. They also fail if the load does not exceed the capacity as far as they require, and the generator of a burst needs up to 12 cores.
No scenario was run with browsers, which cannot read TCP's round trip and so spend more packets behind a long queue.
