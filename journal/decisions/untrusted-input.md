# Where untrusted input goes

The minting hole lay four hops from the field that caused it. After its fix, a model that had written none of the fixes followed each field that a viewer, a peer or a
gateway controls to where it is stored, forwarded or printed. The method was reading, and a failing test for each suspicion. No route to an admin operation was found.
**Bold** marks a fault, and the last table has its test.

## From a viewer

| Input | Checked | Stored, forwarded or printed | Result |
| --- | --- | --- | --- |
| Frame, type, request ID, size | 32 KiB; charged before parsing | The ID returns in replies. The type selects one of a fixed set of metric labels | The gateway's own requests have another tag, so IDs cannot collide |
| Login token: subject | Signature, 255 bytes, valid Unicode | Only its keyed hash leaves the gateway | No text is stored |
| Login token: titles, roles, expiry | 4 KiB in all | Gateway memory | Roles grant nothing: admin tokens have other keys |
| `Announce`: title | UTF-8, no control characters, 128 bytes | Swarm keys, offers, other viewers' seed ranges, and with a `Report` the log, history and archive | Seeders check it as a file name before any URL or path. `savings` quotes it, and its CSV escapes formulas |
| `Announce`: position, range, rate, capacity, network, nonce | Any value; 64-bit arithmetic | Tracker index, candidates, the estimate of spare capacity | **An empty range gave 0/0, and one viewer stopped the seeding of a bucket** |
| `Announce`: entitlement | Signature, account, expiry | One bit in the tracker and in tickets | |
| `FindPeers`, `Join`: count | At most 24 are returned | The tracker's unsent replies | **A reply is 64 times its request. Over 8 MB of them, which 130 connections can ask for at once, closed the gateway's link** |
| `Join`, `Open`, `ReleaseOpen`: session, sequence, roots, lengths, payees, peers | List limits at the gateway or broker; lengths, funds and self-payment in the ledger | Log, sessions, assignments, commitments, release signals | Fixed sizes. A false payee or peer locks only the sender's escrow. Retries and cancellations are charged |
| `Redeem`, `PackedRedeem` | 64 items, one payee, tag and hashes | Log, events, history, rings | Terms are authenticated before they are stored. A false "has final" byte gains only the priority of a false final redemption |
| `RetireHandles` | 4 nonces, 256 chains | Leader's memory, 32 MB a minute | Affects only the sender's handles |
| `Spend`, `Purchase` | Amount up to 10^15, so that times 3,600 fits | Log, history, period export | **Without `bill_period`, a quote paid again after a close** |
| `Signal` | Kind; 8 KiB; sender replaced; budgets of both ends | One viewer, through a tracker | Never stored or logged. Dropped above a backlog of 1 MB |
| `Outcomes` | 32 items; only of introduced accounts | 16 votes for each account; counts in `suspects` | Undefined results are dropped before they index an array |
| `FindSeedRange` | Capacity is clamped | Three trackers; lowers demand up to a limit for each account | Up to 12,288 ranges are read for one swarm message: bounded, but the costliest. Not measured |
| `IssueTicket`: key, batch flag | Fixed size; 8 in a batch | The ticket; its hash in the proofs of others | Leaves and nodes have different domains |
| `Report` | Scaled to the time that has passed | Unlabelled counters; `savings` | **The quota of titles was for each gateway process** ([invented titles](invented-titles.md)) |
| WebSocket pong, or its absence | Each account is equally likely to be probed | The admitted share of new connections | Silent viewers weigh as their share of the accounts |
| HTTP bodies | 128 KiB, then the binary limits | As the binary messages | **A list of `{}` allocated 25,000 redemptions for 75 KB before its limit applied** |
| HTTP path, method, query | `days` is a bounded integer | The JSON of the sender's own refusal, 512 bytes | Not logged |
| PROXY header, forwarding header | Only from trusted proxies; 1 KiB | The count of a source's connections without a login | Grants no identity |

## From a peer

| Input | Checked | Stored, forwarded or printed |
| --- | --- | --- |
| `Piece` | Requested, in order, within the chunk; hash | Cache and player |
| `Request`, `Interest`, `Have`, `Busy`, `NotHeld` | Track, 8 outstanding, 512 chunks; the outbox ends a pair at 64 KiB | Memory of the pair |
| `Commitment`, `Token`, `Handle` | Signature, payer, hashes; fast changes of handle open no chains | Wallet, redemptions |
| `Status`, `Neighbours`, sealed offers and answers | Ticket; 2 a second; a budget for each commitment | Neighbours, re-encoded |
| Transport payload | Binary fields; an alphabet for ICE credentials; no private TCP address by default | Session description, dial |
| Reason of a decline | 128 bytes | Debug log, quoted |

## From a gateway's certificate

A gateway can act as any viewer, as the threat model says.

| Input | Checked | Stored, forwarded or printed | Result |
| --- | --- | --- | --- |
| Hello flags, credentials, service requests | Ignored or refused by certificate | | |
| Batches, packed or not | 512 KiB after unpacking, 2,048 requests, the account's shard | As from viewers | Bad framing ends only that connection |
| Tracker items | Titles again; 2^20 slots | Tracker memory, other gateways | A gateway can invent members without a limit across connections. That is not fixed |
| `ReportDeliveries` | 1 MB, titles, encoded size; its own connection | Log, history, archive, `savings` | It can falsify all reported bytes. **Huge ones overflowed the printed peer share** |
| `ReadStatement` | Days; 4 at once | | |
| Other method names | Refused | Log | **Up to 1 MB was logged for each call** |
| Heartbeats: name, zone, addresses, start time | Printable, 253 bytes, host and port syntax | Registry and its file, `status`, the status page, Prometheus targets, other hosts | **Unchecked text reached the terminal and the URLs of probes** |
| `/readyz` text, metrics | 200 characters | `status`, the status page, which escapes HTML | **The text reached the terminal with its control characters** |
| Host state, read by other gateways | A shared secret; 1 KiB | Withdrawal and rebalancing | A gateway that keeps claiming to be new and empty makes the others move 0.3% of their viewers a second. That is not fixed |
| Receipt of an order | 64 KiB; at most 48 hours ahead | The time of the next order; errors are quoted | |
| Rollout order, in a heartbeat or from anyone over HTTP | Admin signature with its own audience; 1 KiB | A file on each host | It only lowers the rollout, and a replay loses to a later setting |

## Faults

The last three came from using the commands on a cluster through an upgrade from 0.3.0, a restore from an older copy, failovers and three replaced disks, and from reading their code.

| Fault | Test |
| --- | --- |
| Empty range | `TestUploaderThatHoldsNothingPreventsNoSeeding`: 0 ranges before, 30 or more after |
| Burst of searches | `TestBurstOfSearchesDoesNotDisconnectTheirGateway` |
| Quote without a period | `TestBillingRefusesStaleAndMistypedRequests` |
| Quota of titles | `TestQuotaOfTitlesHoldsAcrossGateways` |
| JSON list | `TestListOfEmptyElementsIsRefusedBeforeItIsAllocated` |
| Heartbeats | `TestHeartbeatsAreValidated` |
| Peer share, method name, `/readyz` text | None; each is one expression |
| A chargeback took the allowance of a [later top-up](chargebacks-and-corrections.md#later-top-ups) | `TestChargebackAndLaterTopUpCommute`. The model test then caught a fault of the fix, which dropped a pending amount |
| `reconcile` passed although the archive lacked history | `TestGapEventListsTheTimesWithoutHistory`, `TestMissingHistoryFailsUnlessItPrecedesSince` |
| `reconcile` let one row explain two deposits | `TestRowOfAFileExplainsOneDeposit` |

For a purchase without a period, refusing all of them, those soon after a close, or those of an older session would each refuse honest programs of 0.3.0. Only a read
tells a new quote from an old one, and reads are not replicated. So the leader remembers the period of each account's latest quote, and accepts what it cannot judge.

## Suspected, and not faults

- A first open of a client-named session repeats after a restore. The promises list that exception.
- `freeze` and `bill-amount` create a mistyped account, since both must work before a first login.
- A top-up of 0 has no item in a statement, because it moves nothing.
- `--premium` for an ID that a later period lacks leaves that period free, and `publish` prints each track's mark.
