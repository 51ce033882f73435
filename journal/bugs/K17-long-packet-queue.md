# K17: behind a long packet queue, an overload never ended

The collapse was first seen in runs at full size. Two testers, which are models, reproduced it on 0.4.0 with 8,000 viewers, and traced it.

## How it showed

A packet budget of 1.5 times the demand had a queue of 10 s. After a congestion of 30 s, after a join wave without any fault, or after a slow broker during that wave, the queue was still full when the run ended, 220 to 420 s later.
Next to no joiner was admitted, and 60 to 67% of the packets were duplicates and their acknowledgements.

## Cause

Gateways and native clients limited TCP's retransmission timeout to 4 s, and `deploy/` prescribed the same for proxies. With a round trip of 20 s, every segment was sent several times, and the copies kept the queue full.

## Fix

Each cell is the time after the fault until 95% of the viewers were served, in one run of the testers' scripts. The host had a load of 60 to 170 on 32 cores from other work.

| Step | Congestion, queue of 10 s | Queue of 20 s | Join wave | Slow broker |
| --- | --- | --- | --- | --- |
| No limit on the timeout | 130 s | 140 s | Over 220 s | 200 s |
| Instead, a client's limit of 4 s rises to four times TCP's own timeout once that is longer | 160 s | Not finished | Not finished | |
| That, and a pause of pairing of up to 4 minutes behind a measured queue | 130 s | | | |
| No limit, and that pause | 110 s | 100 s | 170 s | |
| That, and a backlog's pause of up to 100 s instead of 55 s | 150 s | 150 s | Over 220 s | |
| No limit, the pause of pairing, and a share that always follows a queue of 20 ms | 120 s | 120 s behind nginx | 0 s, 0 s | Collapsed; not finished |
| No limit, the pause of pairing, and a surge that is throttled from a queue of 50 ms | 110 s; 100 s behind HAProxy | 110 s behind nginx | 0 s, 0 s; 10 s behind HAProxy | 0 s, 150 s, 170 s |

[The entry for 0.5.0](../decisions/overload-figures-0.5.md) has the final figures.

**The limit is 16 s, and rises with the measured round trip.** It becomes four times TCP's own timeout once that is longer. TCP learns of a queue only from the first acknowledgement, so the starting value matters.
With 4 s the queue drained about 20 s later than without a limit, and with 8 s a queue of 20 s behind nginx still held 5 s when the run was stopped, 140 s after the fault. With 16 s it drained as fast as without one.
Having no limit was tried in full and dropped. A total cut then left redemptions waiting for 15 s, and two runs with a short queue took 192 and 196 s, on a host whose load was above 200 at their end.
A gateway raises the limit only in its event loop, so connections with TLS 1.2, and those of a proxy, keep 16 s.

**Pairing pauses for longer.** Once the queue had drained, connected viewers used the whole spare budget to replace their pairs, while the joiners waited.

**A surge is throttled before the queue forms.** A quiet connection retransmits after 200 ms. From that round trip on, the copies fill the queue even if no joiner is admitted, and it drains only once every viewer has had one exchange, a minute later.
The probes' limit of 350 ms was therefore too late, and acting on the first saturated sample did not help either. A fixed limit of 150 ms or 100 ms lost 2 of 3 runs, and would have throttled a distant audience.
The gateway now compares each answer with [that viewer's own fastest](K158-distant-joiners.md), without its own polling delay, and takes the least excess. Only a queue that all viewers share raises that figure.
It is watched for 2 minutes after it has throttled, since one run collapsed when the share had just returned to 100%. It was ignored for 2 minutes after saturation, where it slowed the return of the joiners.

## Cost

- After an outage, a connection resumes within 16 s instead of 4 s. The p99 of redemptions 5 to 15 s after a total cut rose from 0.2 s to 7 s, so that goal is marked as expected to fail.
- A native viewer with a reply after 3 s or more and a queue on its path forms no new pair for up to 4 minutes, and the origin serves it meanwhile.
- A join wave that exceeds the network waits for admission earlier. During a surge, each process sends 8 or more probes a second.

## The backlog after a full queue

A burst that takes the queue past 200 ms within one second still fills it, as in about half of the join waves on a busy host. The queue then drained after about 110 s, but the 1,900 joiners that had waited needed minutes more.
These runs fill it on purpose, by halving the budget for 3 s. The times count from the end of the wave, and the goal is 150 s.

| Step | Time until 95% are served |
| --- | --- |
| Before | Over 203 s, twice |
| An abandoned fetch of the directory ends its dial | 190 s, and twice over 203 s |
| Also, viewers that have waited pair later | 120, 110, 120 s |

**Abandoned dials.** `net/http` continues a dial after its request has ended. Each fetch that had timed out kept sending SYNs for minutes, and finally took an admission for a handshake that nobody used.
The gateway admitted about 40 connections a second for 20 logins. Without them, repeated SYNs fell from about 250 to 60 a second.

**Logins before pairs.** A joiner cost about 45 packets, most of them for its first pairs, so the spare budget allowed 16 logins a second. A login matters more: it lets a viewer buy, and redeem the tokens in its wallet.
A client whose dials have been slow for 30 s now pauses pairing for half to twice that wait. Redemptions that waited beyond the goal fell from about 900 to at most 30.
The testers' scripts then took 10 and 130 s for the join wave, and 0, 10, 10 and 0 s with the slow broker. The queue filled only in the run of 130 s.
The cost is that the origin serves such a viewer for up to 4 minutes more, also after an outage in which only its own dials timed out.

**A relapse.** After a restart of all gateways behind a queue of 2 s, the queue filled again in all of 4 runs. In the traced one that was 88 s after saturation, while the estimate of the queue was still ignored, although new connections tolerate no queue.
It is now ignored for only 30 s. Of four runs with that, one had a relapse. A load of up to 400 disturbed them, and only two reached 99% within the run, after 360 and 390 s, so the gain is not firm.

## The FINs of a killed gateway

A capture of a later restart showed the cause of those relapses. The sockets of the killed processes outlived them with their user timeout of 10 minutes. About 1,150 of their FINs got no answer, probably because the viewers' NAT had forgotten the connection.
All had started together, so the kernel repeated them in one burst every 16 s. Each burst was 0.4 s of the budget, and it repeatedly cut the admitted share to a few percent.
The event loop now sets `SO_LINGER` to 0 while it holds a socket, so a crash sends one reset. That costs two system calls for each connection, and a viewer whose reset is lost notices only at its next frame.
In one run each, the first viewers logged in after 30 s instead of 65 s, and 6,800 after 245 s instead of 290 s. With the fix, the count rose steadily, and reached 99% after 350 s. `TestKilledGatewayResetsItsConnections` fails without it.

## The gateway's own copies

With a queue of 20 s, `TestCongestionEnds` still needed 181 to 188 s for 95% of the connections. A capture of the queue showed why. TCP learns of a queue only from an acknowledgement, so each connection sent its first frame about seven times, and so did the gateway with its reply.
Replies, their copies and the acknowledgements of both were about half of all packets. Each reply also let its client send the next frame. The queue stayed full or draining for 130 s, and no joiner was admitted meanwhile.
Linux does not let a socket raise its least timeout above 200 ms. So the gateway now postpones its output until the queue has drained, which then takes 35 s. Each row is one direct run, on a host with a load of 45 to 140.

| Step | 95% connected | 99% connected | Observation |
| --- | --- | --- | --- |
| Before | 185 s | 209 s | |
| Postpone, and release in 16 s | About 150 s | Stopped | The release and a burst of `Ping` messages filled the queue again |
| Release in 25 s, in place of a `Ping` | About 140 s | Stopped | All backlogs followed 55 s after the release, and filled it again |
| Also postpone behind any queue of 100 ms for 2 minutes | 57 s | 264 s | Replies stayed late for over 3 minutes, and caused speculative dials. Dropped |
| That, and a random pause of the backlog | 58 s | 229 s | The same |
| The random pause without that rule | 105 s | 136 s | |
| Postpone only for a long queue, without the random pause | Stopped | | The backlogs caused a second collapse, which the postponement met too late |

The final rule has the random pause, starts only for a long queue, and starts again sooner within 2 minutes. Behind a queue of 2 s, a postponement gave the same slow release as behind one of 20 s, although that queue needs none.
Why the testers' script had taken only 100 to 110 s was not traced. The cost is that a reply can wait at the gateway for up to 2 minutes plus its release, and that each viewer takes about 32 bytes more.
`TestOutputWaitsForALongQueueAndThenLeavesGradually` and the other tests of its file cover the gateway, and `TestLongestPausesOfBacklogsDiffer` the client.

## What remains

With queues of 10 and 20 s, directly and behind each proxy, all 19 valid runs ended unaided with nothing pending, and 17 met their goals. [The entry for 0.5.0](../decisions/overload-figures-0.5.md) has the times.
The other two ran while the host had a load above 300. In one of them the network stayed full until about 190 s after the fault, which was not traced.
The restart behind a queue of 2 s rose steadily in four direct runs. Behind each proxy it ended too, but its count fell once, so those two runs failed.

A join wave can still fill the queue, also before the test's cut. 95% are then connected after 127 to 161 s. About a minute later, opens rise by a third, probably as the pauses of pairing end. The audience has grown by a sixth, so that fills the budget again, and joiners are throttled once more.
`TestJoinWaveRecoversFromAQueueThatFillsAtItsEnd` observes 230 s, and so measured anything from 145 to 218 s, depending on when that began. Observed for 480 s, the p99 settled after 311 to 350 s. `TestJoinWaveRecoversFromAFullQueue` ends before that phase.
The first test keeps its goal of 150 s as an expected failure. Its wider limit of 210 s had come from one run, and now applies to the connections alone. No fix was tried for this remainder.

## Tests

`TestShortCongestionBehindALongQueue` runs in CI, and `TestCongestionEnds` has queues of 10 and 20 s. The parts have `TestRetransmissionLimitExceedsAMeasuredRoundTrip`, `TestLongQueuePausesPairingForLonger`,
`TestOnlyADelayOfAllViewersIsAQueue`, `TestShortQueueThrottlesOnlyASurge`, `TestAbandonedDirectoryFetchEndsItsDial`, `TestLongWaitForAdmissionPausesTheFirstPairs` and `TestQueueIsMeasuredAgainSoonAfterSaturation`.
`TestJoinWaveRecoversFromAFullQueue` failed before the last fixes, and passed with 130 s.
