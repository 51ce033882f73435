# Zones and leader zones

## The problem

`init` made each host a zone. So the manual's four brokers lost 8 of 16 shards with one real zone, while `status` said that everything was serving. With replicas 30 and 80 ms apart,
a first commitment had a p99 of 492 ms, because a join crossed regions to the tracker, to the leader and to the quorum. And the loss of a zone, followed by one new pod, stopped the ledger ([K21](../bugs/K21-reboot-while-a-broker-is-down.md)).

## Where the preference lives

| Option | Verdict |
| --- | --- |
| A field of each member, replicated with the member list | All nodes would agree by construction. But it changes the format of the log and of every report, which 0.5.0 reads strictly |
| A level of health, which each node reports for itself | It needs no agreement. But elections would still start in the wrong zone, leaders within the zone would be uneven, and it cannot keep a replica there |
| **A setting, which each broker passes to its placement function** | Chosen. No format changes. Brokers disagree for about a second after a change, which can only move a leader or a replica back and forth |

The simulation gives each node other zones under faults, and then requires that the leaders reach the agreed ones. It passed 600 seeds. A broker of 0.5.0 would disagree forever, so the setting is refused until all are upgraded.

The list is ordered, and is no set. With the set {a, b} and gateways in a, half of the joins would still cross three times. The price is that two zones cannot share the leaders equally, unless there is no list.

The loss of a zone is judged from each shard's present voters, not from the target placement, so the warning is also true during a rebuild. It is advisory, since a cluster with two zones could otherwise never pass `status --wait`.
The replication delay is a shard's fastest commit of the last 5 to 10 s, because queues slow some commits and distance slows all.

## The chart

A StatefulSet cannot give a pod a zone by its index. One set for each zone could, but would rename every pod and volume of a running cluster. So the scheduler spreads the pods, and a script reads their zones back.
The spread is not strict, because that would strand pods on nodes without the label. Shrinking from the lowest index would have avoided used IDs, but not for a cluster that has already shrunk from the top. So the ID now comes from the bundle.

## Measurements

`experiments/regions/run.py` runs `bench` with `finale.json` against one network namespace for each region. The regions a and b are 30 ms apart, and c is 80 ms from both. Viewers are 40 ms from the gateways. No run had a violation.

These runs had scale 0.004, both gateways in a, and two reserved cores of a busy host. Each has about 1,800 first commitments, so its p99 rests on 18 of them.

| First commitment's p50 and p99, in ms | One region | Three, with the leader zones a and b | Difference of the p99 | Three, without leader zones |
| --- | --- | --- | --- | --- |
| Seed 1 | 225 and 328 | 250 and 340 | 12 | Not run |
| Seed 2 | 229 and 307 | 252 and 332 | 25 | 319 and 496 |
| Seed 3 | 221 and 274 | 246 and 344 | **70** | 295 and 492 |
| Seed 4 | 217 and 283 | 246 and 315 | 33 | Not run |
| Seed 5 | 215 and 315 | 238 and 336 | 20 | Not run |
| Seed 6 | 215 and 295 | 246 and 336 | **41** | Not run |

The goal was a difference of at most 40 ms. Four of six pairs meet it, and the medians of the p99 differ by 35 ms. The p50 rises by about 25 ms, which is the one remaining crossing. The p99 of one region alone varies by more than the goal allows.

The next runs had gateways in a and b, the leader zones a and b, and scale 0.002, on a host with a load average of 80. The region falls silent without a reset. The time is until new deposits to every shard were acknowledged.
The second column is from the independent [promise checker](promise-check-0.6.md), with the same delays added by its proxies.

| Lost region | The ledger serves after | Longest time without a balance, in four losses |
| --- | --- | --- |
| a, which leads | 1.07 s | 1.28 s |
| b | 0.34 s | 0.82 s |
| c | 0.15 s | 0.56 s |

The checker found no violation in 80,000 HTTP and 43,000 WebSocket requests, under those losses, changes of the leader zones and a starved leader. Its first two runs each reported one, which was the documented `conflict` of
`settings` with its own changes of the prices. It now repeats that command.

With six brokers in three zones 2 ms apart, a million accounts and scale 0.004, the ledger served 0.61 s after the loss of a zone. Two minutes later another broker was killed and lost its runtime record, and the ledger served after 0.38 s.
The checker ran the same sequence twice, with the regions' delays, and found no violation in 195,000 requests. Its longest stall was 1 s.

## A limit

With 150 ms between all regions, the ledger served 5.9 s after the loss of one. With 300 ms it took 14 s, and that run ended with 14,753 redemptions pending, although without a violation. Each is one run on a busy host, without leader zones.
The cause was not traced. A campaign is repeated after 200 to 400 ms, which is less than the two round trips of a pre-vote and a vote, and a shard has only four entries in flight. `status` named the replication delay in both runs.
