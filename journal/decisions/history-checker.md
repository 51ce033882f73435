# The history checker

## Problem

The simulation runs the real replication and ledger code, but replaces the files, the sockets, the broker's scheduling and the
gateway, and its checks were written by the author of the code. The promises also needed a check of the shipped binary, written from
the documentation by someone who had not read the ledger. The model, the workload and the first faults were written that way; the
implementation was read afterwards, to plant bugs.

## The model

**One object for each account.** Chains live in their payee's state, so one order must explain both the credited counts and the
balances. Nearly every reply carries a balance, which makes nearly every write a read as well.

**Refunds** are the difficulty: they are asynchronous, and no client sees them happen.

| Option | Result |
| --- | --- |
| One hidden operation for each refund, pending until the end of the run | Not built: every open chain would double the search. |
| Check balances only after settlement | Not built: it misses a stale read of a payer, and an early refund. |
| Derive the settlement from each balance | Chosen. A balance and the writes so far imply what was refunded in each class and what was consumed. Those sums must never fall, and never exceed the chains that can have closed by then. With no escrow left, the bounds are exact. |

The bound is a sum over chains, so slack in one chain can hide an early refund of another. The direct check of `expired` replies
covers that side.

**Unknown outcomes** are retried until they are definite, so none stays pending to the end. The unknown attempts form one step that
ends with the definite reply. Refused attempts form no step, which is what checks "a refusal has no effect".

## Search time

The first version checked 2,500 operations from 8 writers in 0.1 to 0.3 s. With 24 writers and repeated gateway kills (14,000
operations), the run had not ended 68 s after its last restart, and was stopped. It was not profiled. The likely cause: after each
kill, some 20 unknown redemptions of one payee are pending, and Porcupine tries their subsets. Three changes were made together, and
not measured separately:

- An unknown redemption gets no step if its retry credited tokens, or if earlier replies show that it could change nothing.
- `earned` never falls, so an order is rejected as soon as it passes a value that some reply still has to show.
- Map entries are deleted by their last step. Before, extra clean-up steps did that, and each could be ordered freely.

The same scenario (9,800 operations) then took 0.6 s, and 116,000 operations take 16 s.

## Planted bugs

`go test ./test/history -run Planted -planted 4 -parallel 3 -v`, with 3 replicas and 12 s of load for each seed. Only a violation
counts, not a crash.

| Bug | Faults | Caught at seed | First violation |
| --- | --- | --- | --- |
| Acknowledgement before commit | `split-kill` | 1 | Two opens got one chain ID |
| Stale read | `stale-leader` | 1 | A balance has no valid order |
| Lost high-water mark | `kill` | 1 | A balance has no valid order |
| Vote from an old disk | `old-quorum` | 1 | A repeated open got other terms |
| A missing runtime record is trusted | `old-quorum-reboot` | 1 | An acknowledged deposit was `not_found` |
| Doubled refund | `kill` | 1 | The implied consumption is negative |
| An unknown outcome is reported as refused | `one-way`, `split` | 2 | A balance has no valid order |
| A pause counts towards expiry | `pause-all` | 1 | A chain expired early |
| Acknowledgement before fsync | `kill-majority`, `kill-repeated`, `kill-all` | **missed** in 4 seeds | |
| No fsync at all | `reboot-all`, `kill-repeated` | **missed** in 4 seeds | |

Both misses have one cause: the page cache survives SIGKILL, so only the short time between a reply and its `write` is exposed. The
planted builds therefore now hold each log batch in the process for 40 ms (`-slow-disk`), and a kill loses it. With that,
**acknowledgement before fsync is caught at seed 1**, and the unmodified logic passes (seed 12 below). The other bugs were then caught
at seed 1, except the stale read, at seed 4. No fsync at all stays out of reach. With that bug,
`TestPowerLossKeepsEverySyncedBatch` and `TestAcknowledgedEntriesSurvivePowerLossOfAllNodes` both fail.

The first round had three wrong results:

- *A false catch.* "Acknowledgement before commit" crashed a broker, the run was aborted, and the operations that the abort left
  unknown were counted as a violation. Aborted runs no longer count, and `split-kill` was added, which kills the deposed leader before
  it can notice the conflict. The bug then showed as real losses.
- *A masked bug.* "A missing record is trusted" was first planted in the expression that also gives a new disk its lineage. By the
  code, no later record then verifies, so the lagging broker waited as it should. Four seeds missed it. Planted one line later, it fails
  at once.
- *A fault that came too early.* "A pause counts towards expiry" was missed in four seeds while the only pause began 1.4 s into the
  run, before any chain's wait had started. With a second round it is caught. The smallest margin printed was 26 ms, so this check has
  little power against an error of less than the product's own slack of a few seconds.

The stale read needs a special fault. A leader that is only cut off steps down at about the time that its successor is elected, and
one that is only paused learns the new term as it resumes. `stale-leader` does both. Readers never retry, since retrying clients soon
all wait on the one shard that is down. It remains the weakest catch. With a burst of reads added at the moment of resumption, five
trials caught it at seeds 1, 2, 3 and 1, and one was stopped after 110 s without a catch; why most injections miss was not found.

`old-quorum` restarts the lagging broker before it is reconnected. The launcher's partition holds bytes back and delivers them late,
as TCP does, which could hand that broker the very entries that it is meant to lack.

## Campaigns

On a 32-core host with a load average near 50, several at a time. Seeds 1 to 4 ran the first 20 faults, seed 12 ran 8 of them on the slow disk, and
the others ran all 25.

| Seed | Replicas | Brokers | Load | Faults | Operations | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 3 | 3 | 180 s | 47 | 55,885 | 0 |
| 2 | 5 | 5 | 180 s | 44 | 70,670 | 0 |
| 3 | 3 | 4 | 180 s | 46 | 65,299 | 0 |
| 4 | 3 | 3 | 180 s | 47 | 56,327 | 0 |
| 5 | 3 | 3 | 240 s | 49 | 80,081 | 0 |
| 6 | 5 | 5 | 240 s | 50 | 95,904 | 0 |
| 7 | 5 | 7 | 240 s | 48 | 116,108 | 0 |
| 8 | 3 | 3 | 300 s | 45 | 105,031 | 0 |
| 9 | 5 | 5 | 300 s | 46 | 134,448 | 0 |
| 10 | 3 | 4 | 300 s | 54 | 116,309 | 0 |
| 11 | 3 | 5 | 300 s | 56 | 133,563 | 0 |
| 12 | 3 | 3 | 240 s | 34 | 57,805 | 0 |
| 13 | 3 | 3 | 240 s | 49 | 89,748 | 0 |
| 14 | 5 | 5 | aborted at 117 s | 24 | 44,769 | see below |
| 14, repeated | 5 | 5 | 240 s | 47 | 146,433 | 0 |
| 15 | 3 | 4 | 240 s | 49 | 93,029 | 0 |
| 16 | 5 | 6 | 240 s | 35 | 113,131 | 0 |
| 17 | 3 | 3 | 240 s | 46 | 120,169 | 0 |

In seed 14, a restarted broker found its port in use. The launcher reserves ports by lock files in the temporary directory, and these
runs had their own `TMPDIR`, so other clusters on the host could not see the reservation. The abort left operations unknown, which
the checker reported. The same seed was repeated with the shared directory.

## The check of 0.2.0

Release 0.2.0 added promises and replaced code below the old ones. Reading the changes found no wrong answer, but these had no
check from outside:

| Gap | New check | Evidence that it can fail |
| --- | --- | --- |
| Every cluster reached its brokers through the partitioning proxy. A gateway's event loop drives only plain TCP sockets, so the shipped path had never run under this checker | `-direct`, and one cluster in CI | |
| A rolling restart fails no request | `rolling-restart` and its rule | A server that closes without draining is caught at seed 1, with 56 violations |
| Old and new processes interoperate | `-other-release` | |
| The certificate authority rotates under faults | `rotate-authority` | |
| A restore reconciles shards | `TestRestoreOfUnevenArchives` | A restore that drops the entries after the cut is caught at the first seed, by lost chains and tokens credited again |

A restore is no fault of the campaigns, because it may lose acknowledged writes and ends all sessions. Its test takes each shard from
another backup under load, repeats every redemption and deposit, and checks bounds on each account's earnings and the exact sum. All 20
seeds passed (200 to 209 on e5b69e0, and 300 to 309 on 40e474f). Each of the first ten had both unfunded and refunded credit.

| Commit | Seed | Replicas | Options | Load | Faults | Operations | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 65ca1ae | 102 | 3 | `-direct`, race detector | 161 s | 19 | 50,907 | 0 |
| f8abca4 | 103 | 3 | 4 brokers | 240 s | 63 | 132,003 | 0 |
| f8abca4 | 104 | 5 | `-direct`; restarts, kills and rotations only | 180 s | 46 | 128,979 | 0 |
| e5b69e0 | 201 | 3 | | 360 s | 68 | 124,093 | 0 |
| e5b69e0 | 202 | 5 | | 360 s | 63 | 146,099 | 0 |
| e5b69e0 | 203 | 3 | `-direct` | 360 s | 67 | 141,178 | 0 |
| e5b69e0 | 204 | 3 | `-slow-disk`; old disks only | 300 s | 33 | 56,710 | 0 |
| e5b69e0 | 205 | 5 | `-direct`, 6 brokers | 300 s | 66 | 195,314 | 0 |
| e5b69e0 | 206 | 5 | Old disks only | 300 s | 52 | 112,962 | 0 |
| e5b69e0 | 207 | 3 | `-direct -slow-disk` | 300 s | 58 | 93,011 | 0 |
| e5b69e0 | 208 | 3 | Mixed with 006aebe; 6 kinds of fault | 300 s | 51 | 158,656 | 0 |
| 40e474f | 301 | 3 | | 240 s | 63 | 121,002 | 0 |
| 40e474f | 302 | 5 | | 240 s | 62 | 148,438 | 0 |
| 40e474f | 303 | 3 | `-direct` | 240 s | 68 | 130,239 | 0 |
| 40e474f | 304 | 5 | `-direct` | 240 s | 62 | 158,655 | 0 |
| 2538069 | 401 | 3 | | 180 s | 41 | 69,196 | 0 |
| 2538069 | 402 | 5 | | 180 s | 37 | 91,272 | 0 |
| 2538069 | 403 | 3 | `-direct` | 180 s | 41 | 80,895 | 0 |

On e5b69e0, all 10 planted bugs were caught: the unknown outcome that is reported as refused at seed 2, and the others at seed 1.

**Stored data.** A build of 006aebe wrote 3 million accounts, with snapshots and later log entries. Its audit and that of e5b69e0 on
a copy were identical, over 48 replicas. A fixture of `TestStoredClustersOpenWhole` that 006aebe wrote, archive included, passed too.

**The record layer** was checked against a second implementation, `openssl s_client` 3.0, over HTTP and WebSocket. Each of the three
cipher suites ran with a full handshake, a resumed one, a HelloRetryRequest, padded records and 512-byte records, and with both kinds of
KeyUpdate on each connection. All 30 connections got every reply.

### Fault workloads

`chunkpay bench --scale 0.005` on e5b69e0, with each seed on its own 4 cores. None of the nine runs had a violation, a pending
redemption, or a viewer refused because of its own escrow. The times are the highest latency.

| Workload | Event | Seed 21 | Seed 22 | Seed 23 |
| --- | --- | --- | --- | --- |
| `faults.json` | Leader killed | 0.23 s | 0.35 s | 0.50 s |
| | Leader paused | 0.82 s | 0.80 s | 0.91 s |
| | Leader isolated | 0.75 s | 0.77 s | 0.98 s |
| | Leader restored from an old disk | 0.24 s | 0.24 s | **6.27 s** |
| | Follower wiped (p99) | 89 ms | 76 ms | **352 ms** |
| | All brokers killed for 5 s | 6.7 s | 6.4 s | 8.8 s |
| | Generator lag p99 | 6 ms | 5 ms | 4,325 ms |
| `flash-failover.json` | Leader killed | 0.28 s | 0.30 s | 0.47 s |
| | Gateway killed | 4.0 s | 5.0 s | 11.2 s |
| | Generator lag p99 | 10 ms | 7 ms | 786 ms |
| `reconnect.json` | Last login | 3.5 s | 4.5 s | 5.2 s |
| | Generator lag p99 | 1,606 ms | 737 ms | 418 ms |

Seed 23 of `faults.json` missed two limits, 1.5 s and 250 ms, and was not repeated on that commit. That run was short of processor time from the start,
for a reason that was not found: its set-up took 62 s against 18 s, and requests took 2.9 s at second 95, between faults. The 6.27 s is
10 of the 1,811 chains redeemed in second 126, all in one histogram bucket, so probably one request. The kill was at second 120 and stalled requests for
0.38 s. The likely cause is one `overloaded` refusal: an interim redemption that has waited 200 ms is told to retry in 2 to 4 s, and the
client adds up to half. The run kept no logs, so this is not traced. If it is right, any 200 ms backlog can delay such a redemption by 6 s.

Gateways then began to shed load for each shard (2538069), so the check was repeated. That change does not address the miss. Again no run had
a violation, a pending redemption or an escrow refusal, and generator lag p99 in `faults.json` was at most 5 ms.

| Workload | Event | Seed 21 | Seed 22 | Seed 23 |
| --- | --- | --- | --- | --- |
| `faults.json` | Leader killed | 0.32 s | 0.30 s | 0.25 s |
| | Leader paused | 0.77 s | 0.72 s | 0.76 s |
| | Leader isolated | 0.75 s | 0.75 s | 0.76 s |
| | Leader restored from an old disk | 0.25 s | 0.26 s | 0.25 s |
| | Follower wiped (p99) | 168 ms | 89 ms | 83 ms |
| | All brokers killed for 5 s | 5.7 s | 6.4 s | 5.6 s |
| `flash-failover.json` | Leader killed | | | 0.30 s |
| | Gateway killed | | | 4.1 s |

### Changes to tests

| Change | Judgement |
| --- | --- |
| `TestOpenIsRepeatedUnchanged` waits 60 s of simulated time instead of 20 | Looser. It follows the client's reply timeout, which rose from 10 to 30 s |
| `TestApplyDoesNotAllocate` is skipped under the race detector | Looser there only, since a `sync.Pool` then drops items |
| A ring's unanswered spend counts as gain only as far as its balance shows | Looser, and correct: the old sum counted the same credit as spent and as held |
| The raw downloader takes `NotHeld` as a refusal | As strict: its older callers also assert that a chunk is served |
| The pacer's expected offset is a seventh of the window | It follows the constant, and is still exact |
| `TestTLSBufferFieldsExist` is deleted; the restore tests moved | Its code is gone; they assert more |

## What the documentation got wrong

"A refusal has no effect" is false in one case: a deposit that is refused, for example with `dispute_limit`, keeps its reference, and
another account then gets `conflict` for it. No money moves.

## Failures of other systems

This table was moved here from the manual. Each of these was reported against another system. A name such as `flip` is a fault of the history checker.

| Failure | Tests |
| --- | --- |
| A crash during apply leaves replicas in different states | `TestSeeds`, `TestPowerLossKeepsEverySyncedBatch`; `kill-repeated` |
| A paused leader serves an old value | `stale-leader` |
| A single replica answers before its write ends | `TestAcknowledgedEntriesSurvivePowerLossOfAllNodes`, with 1, 3 and 5 replicas |
| Simultaneous power loss drops acknowledged writes | The same test, and `TestSeeds` |
| A flipped bit on a minority erases records | `flip`, `truncate`; `TestDamagedLogNeverLoadsWrongContent`, `TestDamagedNodeIsRebuilt` |
| An election drops a request that is already marked as seen | `split-kill`, `one-way` |
| A retry under a new identity doubles a write | `TestLostReplyRetriedAfterARestartHasOneEffect`, `TestSpendHasOneEffectAcrossRestarts`; `kill-gateway` |
| A lost disk cannot be replaced, and calls never end without a quorum | `wipe`, `kill-majority`; `TestBrokerIsReplacedUnderLoad` |
| A busy link starves payments | `TestPairs/PaymentsKeepPaceOnASaturatedLink` |
| Accepted tokens expire before they are redeemed | `pause-all`, `reboot-all`; `TestHandleExpiresByTheWallClock`, `TestRedemptionWindowIsNeverShortened` |
| Reordered payments are rejected as replays | `TestHighestPaymentCountsInAnyOrder` |
| One slow peer freezes playback | `TestPairs/TricklingPeerIsPaidAtMostOnce` |
| A crash leaves a payment pending for good | `TestSeeds`, `TestShardsMatchTheModel`; the final settlement of every history |
