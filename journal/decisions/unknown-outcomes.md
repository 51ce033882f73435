# What the router does when a leader goes silent

## Problem

A write must end as acknowledged, refused with no effect, or unknown. The router sits between the client and a leader that
may be paused, cut off or replaced, and it must answer within 1.5 s.

## Options

| Option | Consequence |
| --- | --- |
| Resend to the next leader, since every write is idempotent | The second attempt's answer can be untrue of the request. A redemption that the first attempt credited reports 0 tokens, or `already_final`, and the client never learns that there was a first attempt |
| Resend, and turn every refusal of a resent batch into `unknown` | The router would have to decode replies, and the count of credited tokens is still wrong |
| **Resend only after `not_leader`; otherwise answer `unknown`** | The client retries, as it must be able to anyway. It costs one client back-off for the batches in flight at the fault |

The third was chosen, by this argument and not by measurement.

## Keeping `unknown` rare

- Brokers push which shards they serve. A new claim ends the wait for the old leader as soon as the election does, with
  no timeout to tune.
- After 300 ms of silence the router pings, and holds new batches until the answer. A held batch is certain to have had no
  effect, so it can go to the successor or be refused. A wrong suspicion costs one ping, where a reconnect would have
  turned everything in flight into `unknown`.
- A batch with less than 100 ms left is refused and not sent.

The batch, not the request, is the unit of retry and timeout, so a request costs no timer, map entry or allocation.

## A handover is not an election

On a busy host, one open ended as `unknown` after 362 ms while a broker restarted. The suspects were the replicas' tick at the start of a round and the slow lane's single phase.
To get more cases, a test restarted brokers nine times under HTTP traffic, ten clusters at once on 8 cores under the race detector. It failed in 11 of 29 runs, and in 7 of 30 with both
changes reverted, in the same ways. So they stay. The 14 unknown outcomes had these causes:

| Cause | Count | Change |
| --- | --- | --- |
| After a planned handover, the router had heard nothing from the previous leader for 300 ms, and gave its batches up | 10 | The successor's claim says that it was a handover, and those batches wait for their 1.4 s |
| A stopping broker had no successor at that moment, and exited with entries in flight | 2 | It waits up to 1 s while a voter is alive |
| A leader had no CPU time for 300 to 750 ms, and lost an election | 2 | None |

The first idea was to wait if the previous leader had withdrawn its claim. In eight of the ten cases the withdrawal had not arrived either.

With five clusters of each build running together, 14 of 32 runs failed before and 7 of 32 after. Those with `unknown` fell from 9 to 3, and the others were refused with 503.
Two of the three followed elections, and in one the stopping broker closed its connection before the batch was answered. With seven of each and further load, both builds failed alike, in 20 of 23 and 18 of 22 runs.

The test that had failed restarts one broker. With 16 copies on 8 cores, it failed in 1 of 56 runs before and 2 of 59 after. Two were elections after a leader's stall of 450 ms or more, and one was
a refusal for overload. It requires that no request fails, which no broker that gets so little CPU time can meet.

## Overload

Queue age decides what is refused: 200, 400 and 700 ms for the three priorities. Limits on queue length would need to know
the broker's speed, which varies tenfold with cores and disk. For age to mean anything, the backlog must wait in these
queues and not in the Go scheduler, so only 1 MiB of requests per core is in progress.

`scripts/measure-overload.sh`, three brokers sharing one core, one run of 8 s for each row:

| Offered | Completed | p50 | Peak memory of three brokers, cumulative |
| --- | --- | --- | --- |
| Closed loop | 96,600/s | 143 ms | 1,162 MiB |
| 3 times that | 88,700/s (92%) | 500 ms | 1,969 MiB |
| Then half | 48,200/s, all of it | 50 ms | 2,216 MiB |

Each row adds 300,000 accounts, which explains part of the growth. The overload row had 1.76 million refusals and 24 unknown
outcomes, and every balance was right. Its p99 of 7.5 s is redemptions that were refused several times.
