# One pass over the viewers in each window

## Problem

At commit e17ee63, a finale cost 0.77 of c3204ff's CPU time against a goal of 0.5. With a 40 ms round trip, a first commitment took 197 ms at the median and
266 ms at the p99, against a limit of 250. A joiner's search waited for one tick, its reply for another, and its open for a window. The profile was flat.
In each window, a broker made about 150 system calls and 30 context switches, and a gateway 115 and 9.

## Method

Other work kept the 32-core host at a load average of 50 to 120, and no run had it alone. Whole finales at scale 0.1 took 223 CPU seconds before these changes,
and 232 and 263 after, with 10% more frames from a change to the driver. **Those totals show no gain, and cannot resolve one.**

So an experimental build switched each change on and off by a hash of the wall time, every 500 ms, in all processes. A sampler read the processes' `schedstat`
at the same times, and a robust regression on the differences between consecutive samples gave each switch's effect. One run of 80 to 130 s, of the finale's
steady state with its mean join rate at scale 0.07 or 0.1, resolves up to six switches. The standard error is 1.0 to 1.3 points for gateways and 1.5 for brokers.
The gains were not measured as a sum.

## What each change gained

| Change | Gateways | Brokers | Kept |
| --- | --- | --- | --- |
| Read viewers once in a window, hold its requests for a joiner's search, and poll for replies when rounds have usually ended | -3.4% | -1.9% | yes |
| Accept with one system call, and finish the handshake in the window's poll | -5.9% | -3.2% | yes |
| Send a joiner's candidates and commitments in one frame | -2.5% | +0.2% | yes |
| Pack requests only under a backlog | -1.8% | -2.6% | yes |
| Socket calls between nodes that do not wake the runtime's monitor; 16% fewer context switches in brokers | +0.8% | -3.7% | yes |
| Do not split a round on one thread; two runs | -1.3%, 0.0% | -1.0%, -3.8% | yes |
| Keep brokers on the gateways' 8 CPUs, set from outside | +0.4% | -5.4% | yes |
| Drop every empty append. The product drops only superseded ones, so this is an upper bound | -1.2% | -3.6% | yes |
| Report deliveries in larger batches; the shares of their TLS handshakes and calls were 0.7% and 1.4% | not measured | not measured | yes |
| Settle every 500 ms in place of 250 | -0.4% | -4.0% | no: it delays refunds |
| No padding of log segments | -0.1% | +0.1% | no |
| In every second window, send only the shards with a first open | -5.6% | -8.0% | no |
| In every second window, read only the handshakes | -7.7% | -10.1% | no |
| Windows of 80 ms; side by side at scale 0.05 | -9% | -18% | no: the p99 of a first commitment rose by 49 ms |

Skipping every second window is the largest gain left. It adds up to 50 ms to all other requests, whose p99 at full size is already 213 to 221 ms.
[An earlier entry](broker-rounds.md) had found no gain from the socket calls or the empty appends, with a method that could not resolve 3%.
Pinning each broker to one CPU gained about 6% and multiplied its waits for a CPU by six. Other signature libraries were not tried again.

## Latency

A trace at scale 0.03, with a 40 ms round trip, followed the joiners for whom the tracker had a holder of the next chunk.

| Step, in ms | Median | p99 |
| --- | --- | --- |
| From accept to the login: one round trip, and the wait for the window | 68 | 97 |
| The search | 2.4 | 4.0 |
| The open | 16 | 23 |

They finish after about 145 to 200 ms. The p99 belongs to the other 4 to 7%. `bench` funds one of their other candidates in a fourth round trip, which the shipped
peer does only in a crowd. About 37% of those opens missed the next window by a few milliseconds. One more poll, just after that window's end, left about 15%
in another run. Funding a non-holder with the search would remove the tail, but would open chains that real peers do not use, so it was not built.

| `--viewer-rtt 40ms`, scale 0.1, one run each | Median | p99 | Generator lag, p99 |
| --- | --- | --- | --- |
| Before, on an idle host | 197 | 266 | |
| Final | 180 | 252 | 9 |
| With `--connect-delay 700ms --unreachable-pairs 0.2`, before the last fix below | 182 | 258 | 8 |
| The same, final; not valid | 203 | 496 | 102 |

The limit of 250 ms was not met on this loaded host.

## Faults on the way

- A fixed lead of 6 ms suited only loopback. On real machines the p99 rose from 275–300 to 315–335 ms. The likely causes were searches that missed their window,
  and late replies that were not polled until the next round. The lead now adapts, and late replies are polled every 4 ms.
- The first adaptive lead could reach 25 ms and shrank slowly. After an overloaded set-up, gateways wrote just before the mid-window round, and brokers made 2.3 syncs in
  each window. No test saw this; a histogram of system calls by their time in the window did. With a limit of 16 ms, they make 1.0 to 1.3.

## What the changes cost

- Under load, a login with no search is answered after up to 53 ms in place of 9.
- A viewer that leaves in the 20 ms between its search and its commitments never learns their payees.
- On CPUs that were too few (generator lag 70 ms), the first two changes together saved 9% of the gateways' time side by side, but the median open rose from 56 to 77 ms,
  and the p99 of a replacement from 291 to 352 ms. The adaptive lead can explain 10 ms of the former.
- In `BenchmarkFlood`, one run each, memory was no higher. The joiners' p99 was 271 to 1,180 ms against 588 to 743, apart from the early timeouts that both versions have under 5,000 addresses.

## Profile and roofline

These are 50 s of a finale at scale 0.1, of which half has the join wave. The floor is the part that the protocol requires at this host's cost for each event: cryptography,
one receive and one send for each frame, and the ledger's work. It is an estimate from the shares.

| Gateways | Share | Floor | Brokers | Share | Floor |
| --- | --- | --- | --- | --- | --- |
| Public-key cryptography of TLS, logins and tickets | 20% | yes | Applying | 17% | yes |
| The rest of a join, with accept | 21% | | Verifying, signing and encoding | 15% | yes |
| Sends to viewers | 19% | yes | Tracker | 7% | yes |
| Polling, reads and message logic | 12% | half | Log, feed and snapshots | 8% | yes |
| Links to brokers, and routing replies | 16% | | Links to gateways | 21% | |
| Scheduler, collector and the rest | 12% | | Raft and its sockets | 13% | |
| | | | Scheduler, monitor and the rest | 19% | |

In each window a broker now makes about 170 system calls, 36 of them sends, and 37 context switches, and a gateway 87 and 5. The brokers' counts have not fallen:
every search now has its own reply, and this sample had 1.3 rounds in a window.

The floor is about 45% of both. No single part above it exceeds a fifth, and most of it is paid for each window or each join. Half of c3204ff therefore needs fewer
windows, or fewer and larger gateway processes.

## Result

Commit 02528cd against c3204ff on a fresh 32-core host, at scale 0.1, alternately. The figures are CPU seconds.

| Workload | Gateways | Those of c3204ff | Brokers | Those of c3204ff | Ratio of the totals |
| --- | --- | --- | --- | --- | --- |
| `finale.json` | 155, 147, 169 | 271, 242, 279 | 77, 74, 80 | 71, 56, 66 | 0.68, 0.74, 0.72 |
| `churn.json` | 117, 99, 101 | 252, 225, 223 | 55, 46, 46 | 58, 43, 43 | 0.56, 0.54, 0.55 |
| `redemption-burst.json` | 56, 51, 54 | 113, 106, 106 | 41, 36, 38 | 32, 28, 28 | 0.67, 0.65, 0.69 |

The finale's ratio was 0.77 before, with a driver that [skipped the offers after a seek](real-peer-frames.md). It gains least because joins, which no change to pairing removes, are its largest part.
