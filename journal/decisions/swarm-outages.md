# Whether outages cause rebuffering

**Problem.** One run of `faults.json` showed 0.32% rebuffering, with a generator lag p99 of 252 ms. Nothing said whether the faults or the
host caused it.

**Method.** Each workload ran beside a control with the same seed and no events, on four reserved cores, and I read the stall time of each
second from the report's `measurements`. [docs/swarm.md](../../docs/swarm.md) has the totals. The two outage runs at scale 0.0002 used a build
from an hour before their controls, with the stricter test of a source's delay ([players-that-read-ahead.md](players-that-read-ahead.md)).

**Result.** Rebuffering follows the generator's lag and not the faults. The worst undisturbed run was a control (0.071%), with 98% of its
stall time in the first 12 s, when all initial viewers fill their read-ahead at once. At 500 viewers, `faults.json` stalled for 2.2
viewer-seconds from the first fault on, of 96,000, and not at all while every broker was down. `reconnect.json` stalled for 1.3
viewer-seconds during and after its outage, against 0.6 in its control. I changed nothing in the peer.

**A discarded run.** The first run of `reconnect.json` at 500 viewers gave 4.87% rebuffering and a lag of 3 s, starting 2 s after the
disconnect, which looked like a real effect. I had started a build on the same four cores at that moment, as the commit's time shows.
The same seed without the build gave 0.037%. That run did expose a bug in the simulator: a chunk's bytes and its source were counted at
two different times, so one second showed a peer share of 250%.

**Joiners after a gateway returns.** `flash-failover.json` had no stalled request (the slowest open took 547 ms), but a viewer that joined
1 s after the gateway's return waited 15.6 s for its first commitment, playing from the origin. See [gateway-failover.md](gateway-failover.md).
