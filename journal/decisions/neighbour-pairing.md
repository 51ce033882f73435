# Pairing through neighbours

## Problem

At c3204ff, 91% of a gateway's frames were the offer and the answer of a new pair, so the service's load followed pair churn. A counting model
promised a quarter of the frames from relayed offers and standby pairs together, and a budget derived half of the CPU time from that.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who introduces | A viewer asks two of its uploaders, when it needs a pair | Periodic gossip costs messages while nothing changes. A downloader is not asked, because it has received nothing for relaying |
| What bounds the addresses that an account learns | An uploader relays 4 offers for each commitment, and the ledger grants 120 chains a minute | A "funded" flag in the ticket needs a ledger read for each ticket, and is stale for 10 minutes |
| Size of the reserve | 100 s of the viewer's own churn, from 1 to 8, and none while escrow exceeds the available balance | A fixed 3 is too many for a stable swarm and too few for `churn.json` |
| Peers of c3204ff | New transport bits, so that trackers never match the two versions | Two peer protocols in one peer |
| Heartbeat | The 57 s ping stays, and gateways send an unsolicited pong for proxies | A shorter ping would exceed the frame budget by itself |

None of the rejected options was built. `internal/viewer/pairing` has no clock or I/O, so `peer` and the `bench` driver run the same policy.

Tests found three faults in the first version: a released pair stayed in the planner, a viewer that only uploaded had no account in the ledger
once the separate session request was gone, and `Abort` raced with a connection in progress.

## Result

`finale.json --scale 0.1` on an idle 32-core host, one run each; part of the new run was profiled.

| | c3204ff | First version |
| --- | --- | --- |
| Frames per viewer-second | 0.163 | 0.041 |
| Signalling messages through gateways | 6.02 million | 0.47 million |
| Chains opened, and refused | 2.98 million, 451,000 | 3.86 million, 30,000 |
| Replacement of an uploader, p99 | 549 ms | 99 ms |
| CPU time of gateways | 242 s | 172 s |
| CPU time of brokers | 57 s | 100 s |
| Cores per million viewers | 8.02 | 7.29 |

**The model was right about frames and wrong about CPU time.** A quarter of the frames saved 29% of the gateways' time:

- A frame that arrives more rarely finds colder caches, and carries more work.
- Joins did not shrink, and became 45% of a gateway: TLS is 21 to 25%, and the login token 5 to 6%. See [the cost of a join](join-cost.md).
- Sends are still 25%, much of it the loopback interrupt that wakes the generator. A generator that polls would hide that cost without making
  the service cheaper, so it was not tried.
- The brokers took on the trackers (5% of their time), account history (4.6%), and a wake-up for each search. Applying commands is only 13 to 15%;
  the rest is system calls and the scheduler.

## Further attempts

The finale's steady state for 80 s, with 207,000 viewers and 330 joins a second. One run for each figure, on 16 of 32 cores beside another run unless stated.

| Version | Cores per million viewers | First commitment, p99 | Kept |
| --- | --- | --- | --- |
| c3204ff | 5.78 | 152 ms | |
| Neighbours, trackers and 50 ms windows | 4.93, 4.70 | 103 ms | Replaced by the last row |
| 100 ms windows | 4.58 | 197 ms | No: no margin for a real round trip |
| 100 ms windows, and searches only with the window | 3.69 | 260 ms | No: over the limit on loopback |
| On 32 cores, crypto/tls against our own handshake | 5.99, 5.18 | 104 ms | No: see [the cost of a join](join-cost.md) |
| [First open with the search](first-open.md) | 5.27 | 111 ms | Yes, for its latency with a real round trip |

Pinning the processes by hand saved 28% in brokers and 16% in gateways, which led to `internal/base/sys/affinity`.

On the whole finale, commit 6b711dc took 10.28, 5.79 and 5.89 against 10.05, 8.39 and 7.64, alternately; the first three runs competed with other tenants for CPU time.
Its slowest opens and redemptions took 11 to 16 s in every run, against at most 1.6 s. The suspects are the new limits on an account's chains and on its
writes that credit nothing, which a top uploader's unused standby chains could reach. [A later trace](real-peer-frames.md) confirmed it.

No variant reached half of c3204ff. The cheapest, at 0.64, gave up the latency limit. What is left is a fixed cost for each join and each window,
so the next options are fewer, larger gateway processes, which the limit of 20,000 open files prevents on these hosts, and a cheaper TLS handshake upstream.
