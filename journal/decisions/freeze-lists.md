# Gateways read the frozen accounts

It replaces the pushed pages of [matching on evidence](matching-on-evidence.md#frozen-accounts).

## Problem

Each leader pushed pages of frozen accounts to every gateway process, which had to tell a former leader's page from a current one. Dates failed under wrong clocks
([K115](../bugs/K115-frozen-page-dates.md), [K156](../bugs/K156-gateway-clock-step.md)), and log positions after a rollback. Their combination, with a repeat after 35 s, failed too
([K202](../bugs/K202-frozen-page-order.md), [K259](../bugs/K259-resumed-leader-undoes-a-freeze.md)). A receiver sees the same two pages in both cases, so no rule of its own can be right.

## Decision

A gateway asks. The read is linearizable and each shard has one outstanding, so a list is never older than the previous one. The request carries the digest of the known list, and an unchanged list is not sent.
The digest is the XOR of the accounts' hashes, so a freeze updates it in constant time. A list of more than 4,000 accounts takes several requests. If their digests differ, each account is still current, and the next poll reads the list again.

A cluster has hundreds of gateway processes, so one reads for each host.

| Reader | Verdict |
| --- | --- |
| The supervisor, with a router of its own | Brokers would count its connection as a gateway that viewers reach, and keep counting serving time. It would also need the agreed time for certificates |
| A control call to each broker | It costs a TLS handshake for each call, and concurrent calls to two leaders break the order |
| One process, through a file in the state directory | A file outlasts a restart and a restore, so its lists would need a date again |
| **The first process, through the pipes that the supervisor already has to its workers** | If that process hangs, the host's lists stand still until the supervisor replaces it, after 12 s |

## Upgrade

Either order of upgrade needs one half of the old protocol. Keeping the sender would make brokers first work, but gateways first is the order on Kubernetes, and those gateways would then issue no ticket at all.
So gateways keep a receiver, in `freezes/pages.go`, and are upgraded first. It orders pages by log position alone. A rollback of all disks during the upgrade can therefore hide a freeze until an upgraded broker leads the shard.
The file can be deleted once no upgrade starts from 0.5.0.

## Cost

Three alternating runs on a busy host, with 3 brokers, 64 shards, 8 gateway hosts and no viewers. The latency is that of 60 reads of a balance.

| | Brokers, cores | Gateways, cores | Median latency, ms |
| --- | --- | --- | --- |
| 0.5.0 | 0.068, 0.061, 0.059 | 0.025, 0.024, 0.025 | 2.0, 2.1, 3.2 |
| First version | 0.066, 0.076, 0.072 | 0.038, 0.046, 0.045 | 10.1, 7.9, 18.1 |
| The reads count as no load | 0.074, 0.069, 0.070 | 0.041, 0.039, 0.040 | 2.8, 2.8, 3.1 |

The first version overlooked that routers and brokers wait for a batch window above 100 requests a second, which these reads alone exceeded. The build of the third row also has unrelated changes.

A changed list is sent whole, where a page was 1/64 of it. With 200,000 frozen accounts in 64 shards, that is 50 kB for each host and changed shard.

## Tests

`TestRegistersHoldUnderFaults` treats each freeze as a register in the ledger, and as one on each connection, where a write returns once the connection shows it. Its first form missed the planted bug that a failed read empties the list, in three seeds:
the writer changed the flag again at once, and during a write both values are valid. A state now sometimes lasts 6 s, and the first seed catches the bug.
