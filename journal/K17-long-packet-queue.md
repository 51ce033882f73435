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
| **No limit, the pause of pairing, and a surge that is throttled from a queue of 50 ms** | 110 s; 100 s behind HAProxy | 110 s behind nginx | 0 s, 0 s; 10 s behind HAProxy | 0 s, 150 s, 170 s |

**The limit is gone.** An adaptive one would have kept the quick recovery from a short outage, but it learns of a queue only from the first acknowledgement, and drained the queue about 20 s later.

**Pairing pauses for longer.** Once the queue had drained, connected viewers used the whole spare budget to replace their pairs, while the joiners waited.

**A surge is throttled before the queue forms.** A quiet connection retransmits after 200 ms. From that round trip on, the copies fill the queue even if no joiner is admitted, and it drains only once every viewer has had one exchange, a minute later.
The probes' limit of 350 ms was therefore too late, and acting on the first saturated sample did not help either. A fixed limit of 150 ms or 100 ms lost 2 of 3 runs, and would have throttled a distant audience.
The gateway now compares the fastest answer of a sample with the usual fastest one, without its own polling delay. Only a queue that all viewers share raises that figure.
It is ignored for 2 minutes after saturation, where it slowed the return of the joiners.

## Cost

- After an outage, a connection stalls for up to as long again, as a browser's always has. [The documentation](../docs/overload.md#tests) has the figures for a total cut, whose latency goal is now marked as expected to fail.
- A native viewer with a reply after 3 s or more and a queue on its path forms no new pair for up to 4 minutes, and the origin serves it meanwhile.
- A join wave that exceeds the network waits for admission earlier. During a surge, each process sends 8 or more probes a second.

## What remains

A burst that takes the queue past 200 ms within one second still fills it. It then ends unaided, but a join wave's backlog can take more than 150 s.

## Tests

`TestShortCongestionBehindALongQueue` runs in CI, and `TestCongestionEnds` has queues of 10 and 20 s. The parts have `TestRetransmissionsBackOffInFull`, `TestLongQueuePausesPairingForLonger`,
`TestOnlyADelayOfAllViewersIsAQueue` and `TestShortQueueThrottlesOnlyASurge`.
