# Checking the promises of 0.6.0

## Problem

Release 0.6.0 changes the restore, the detection of rollbacks, the replies to redemptions, the settings and the freeze lists, and upgrades gateways first.
The authors of those changes had also written their tests. So the tester, a model that wrote none of this code, checked them with a recorder from outside the repository.
It runs real brokers and gateways in a private network namespace, injects faults, and checks what clients sent and received. It was written for 0.5.0, and was ported by the manual.

37 runs had 2,359,004 requests and 500 faults. They found one fault of the product, which is fixed. The host had 32 cores and a load average of 5 to 200.

## Changed rules

| Rule | Before | Now | Why |
| --- | --- | --- | --- |
| Prices and windows | Current 4 s after the acknowledgement, or 20 s with more brokers than replicas | Current at once, also in quotes and purchases, and not `pending`. 20 s remain until the upgrade has ended | Every shard logs the settings |
| Credited index | None | Required with `ok` and `already_final` after the upgrade, except for a chain from before a restore that is closed. It was submitted, never falls, is constant after the close, and counts as acknowledged credit | The reply states it |
| A `credited_count` of 0, or `already_final` | Another attempt must explain it | The attempt itself may, but only if the reply has the index | The gateway repeats a redemption |
| A client's report | Acknowledged tokens are in the events | Also, it acknowledges exactly the tokens up to a stated index, and a final index equals the events | The client counts by that index |
| Freezes | Exact in opens, quotes and purchases | Also, each gateway stops and resumes tickets within 10 s, at each step of the upgrade | Gateways read the lists |
| Audit | No `unfunded_credit` or `lost_credit`, and unchecked under load after a restore | No write-off without a loss, no unaligned shard without an override, and balanced under load after a restore | The fields have changed, and the audit stays exact |
| Restore under payments | Outside the model | No credit or charge from before the printed time is lost, nor any with a majority of disks. Statements sum to the balances. Credited minus paid tokens equal the printed write-offs and the audit's | A restore changes no account |
| Admin token | One for the whole run | Replaced after a restore, which must refuse the earlier one | The manual's step 7 |
| Upgrade | Brokers, then gateways | The backup, gateways, then brokers. `status --wait`, `audit`, `settings` and `statement` of 0.5.0 must succeed at each step, from seed 44 on | The manual's order |
| Event of a top-up of 0 | Optional in an upgrade | Required | 0.5.0 has it |
| A copy of the archive restores | Always | Its audit may fail, with the message about a gap, while the backup's `/readyz` fails | The manual says to copy again then |

The rules can fail. With 0.5.0 in place of the new release, the first two gave 345 and 11,509 reports in 10,052 requests.
The self-test caught 9 of 9 edited histories, and a rollback of all disks gave 384 reports of loss.

## Upgrades from 0.5.0

Each run injects faults after each node's upgrade, and returns each broker but the last to 0.5.0 once. All brokers then crash as the first shard reaches version 5, with their own,
an old or an empty disk. With seeds 1 and 2, a partition of the checker kept every shard at version 4 until that crash. The HTTP load includes the admin API.
It ends with a restore of an archive that 0.5.0 wrote, whose balances and references must be exact.

| Load and configuration | Commit | Seed | Requests | Faults | Reports |
| --- | --- | --- | --- | --- | --- |
| HTTP, backup | c65b5cc8 | 1 | 99,177 | 10 | 4 |
| WebSocket, clients of 0.5.0 | c65b5cc8 | 2 | 63,819 | 9 | 0 |
| WebSocket | c65b5cc8 | 6 | 53,329 | 11 | 0 |
| HTTP, backup, overridden by 0.5.0 | c65b5cc8 | 7 | 89,087 | 10 | 0 |
| HTTP, backup, restored by 0.5.0 | c65b5cc8 | 8 | 71,779 | 10 | 0 |
| WebSocket, 5 brokers | c667bc96 | 35 | 83,733 | 17 | 0 |
| HTTP, backup, 4 brokers | c667bc96 | 37 | 141,975 | 14 | 0 |
| WebSocket, clients of 0.5.0, 2 processes in each gateway | c667bc96 | 44 | 53,481 | 11 | 0 |
| HTTP, backup, brokers first | c667bc96 | 46 | 59,269 | 11 | 0 |
| HTTP, backup, restored by 0.5.0 | 9d63d232 | 51 | 104,783 | 12 | 0 |
| HTTP, backup with a feed of 1 MiB | 9d63d232 | 52 | 100,609 | 13 | 0 |
| HTTP, 25 leaders of 0.5.0 killed behind new gateways | c65b5cc8 | 61 | 81,971 | 32 | 12 |
| The same, after the fix | 9d63d232 | 61 | 75,750 | 32 | 0 |
| HTTP, backup, overridden by 0.5.0 | 93496232 | 82 | 77,053 | 13 | 0 |
| HTTP, backup | 454db5f4 | 91 | 86,661 | 12 | 0 |
| WebSocket, clients of 0.5.0 | 454db5f4 | 92 | 56,246 | 11 | 0 |
| WebSocket | 454db5f4 | 93 | 56,673 | 11 | 0 |
| HTTP, backup, restored by 0.5.0 | 454db5f4 | 94 | 69,072 | 12 | 0 |

## Other runs

| Load and configuration | Commit | Seed | Requests | Faults | Reports |
| --- | --- | --- | --- | --- | --- |
| HTTP, every fault, and the self-test | c667bc96 | 31 | 221,638 | 56 | 0 |
| Pairs, joins, viewers and snapshots, every fault | 96a375d3 | 13 | 87,703 | 31 | 0 |
| Pairs and viewers, windows of about 90 s | 93496232 | 85 | 75,341 | 24 | 0 |
| Pairs and viewers, 5 brokers, overlapping faults | 96a375d3 | 14 | 104,946 | 20 | 0 |
| HTTP, backup, 4 brokers that are replaced | c667bc96 | 36 | 36,000 | 5 | 0 |
| HTTP, backup with gaps, rollback and wipe | c65b5cc8 | 11 | 34,888 | 8 | 1 |
| The same, with the rule of report 2 | 96a375d3 | 12 | 75,554 | 16 | 0 |
| HTTP, backup with gaps, damaged files | 9d63d232 | 71 | 82,768 | 16 | 0 |
| HTTP, three kinds of restore, and a repeated import | c667bc96 | 32 | 36,317 | 4 | 0 |
| Disks lost under payments, 3 brokers | c65b5cc8 | 3 | 17,718 | 6 | 0 |
| The same, 5 brokers | c65b5cc8 | 4 | 32,830 | 10 | 0 |
| The same, 5 brokers | 93496232 | 83 | 60,187 | 20 | 0 |
| The same, first with the disks of 0.5.0 | 96a375d3 | 21 | 7,770 | 2 | 0 |
| The same, first in the middle of an upgrade | 96a375d3 | 22 | 10,611 | 2 | 0 |
| The same, after an override by 0.5.0 | 96a375d3 | 23 | 12,071 | 2 | 0 |
| The same, after an override by 0.5.0 | 93496232 | 84 | 17,954 | 3 | 0 |
| Viewers, restores from a majority, sums only | c667bc96 | 41 | 6,086 | 8 | 0 |
| The same, each chain against its events | c667bc96 | 42 | 6,586 | 8 | 243 |
| The same, with gateways that wait for the backup | 9d63d232 | 42 | 7,569 | 8 | 18 |

The restores under payments had write-offs of both signs, and each sum matched the clients' record to the micro-credit.

The manual's procedure for a lost majority was also followed by its text, with and without a running backup. Two of four brokers were destroyed; one entry was deleted, and the other got a new address.
A directory and a loopback address stood for each host, so SSH, systemd and `join --service` were not used. Every step worked, all 40 deposits survived, and both audits were balanced.

## Reports

| | Report | Cause | Verdict |
| --- | --- | --- | --- |
| 1 | 4 HTTP redemptions with seed 1, and 12 with seed 61, answered `ok` with a `credited_count` of 0 and no `credited_index`, although no other attempt had credited their tokens | A new gateway repeated the request after a leader of 0.5.0 died, and returned the repeat's reply. The ledger was right, but the caller could count those tokens by neither field. Every upgrade passes through this state | Product. Such a repeat now ends with 504, as in 0.5.0. `TestUnknownCallIsRepeatedOnlyForATrueReply` failed before the fix |
| 2 | The audit of an exported archive failed, with seed 11 | The copy was from just after a gap, and the message said so | Checker. With the new rule, 11 such copies were refused while `/readyz` failed, and the other 13 restored |
| 3 | 237 chains lacked events after restores, with seed 42 | The backup started after the brokers, so the first 5 to 15 entries of each shard were in a gap, which `events` printed | Checker, which had ignored the gap. With gateways that wait for the backup, there were none |
| 4 | 6 and then 18 chains had no settlement after their payee's `Close`, with seed 42 | The settlements that follow a restore were in the same gap. For the 18, the payers' balances showed that the escrow had returned | Checker. The manual said that the backup continues from the restored snapshots, and now says what `events` omits |

Reading found two stale pages. They gave the ledger version as 4, and implied that a cluster of 0.4.0 upgrades while it serves. Both are corrected.

No report was due to the busy host.

## Not checked

The runs had no load balancer, full disk, clock step or browser, and no more than a few thousand accounts. A client of 0.5.0 never paired with one of 0.6.0.
Real clients went only through restores that lost nothing; `test/payments` has the others.
