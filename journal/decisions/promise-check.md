# Checking the promises of 0.3.0

## Problem

Since commit c3204ff the ledger has gained client-named sessions, first opens, retirements, purchases, replicated windows, a version
gate, corrections, statements and references on disk. The history checker sent only the corrections. A model that had written none of
this code read it against P1 to P9 of [promises.md](../../docs/promises.md), extended the checker, and ran it with new seeds.

## Faults of the system

| Fault | Found by | Change |
| --- | --- | --- |
| A delayed first open started its client-named session again after the session had ended. A delayed spend in it was then new, and was debited twice. The `client` package never spent in such a session, but the protocol allowed it | Reading; `TestDelayedCopiesInAClientNamedSessionNeverSpendTwice` failed | Spends and purchases need a session that the ledger issued |
| Once 256 newer sessions had replaced it, a copy of the first open escrowed its chains again, with the same salt and root | Reading; `TestDelayedOpenDoesNotRestartAReplacedSession` failed | A client-named session never replaces a live one |
| A broker that had just started sent billing's writes in the form of release 0.2, which cannot recall a spilled reference. They failed for the whole 3 s of retries | Seed 1105, `rolling-restart` after `spill`; `TestFirstDepositAfterARestartRecallsSpilledReferences` failed | The write waits until the broker knows the ledger's version |
| A viewer's statement failed during a change of leader | Seed 1105, `rolling-restart` | The gateway repeats the read for 3 s |

The first test for the third fault passed without the fix. It expected the deposit to lose its note, but only the claim of the
reference, which comes first, is sent so early.

**What remains.** The ledger keeps nothing about a session that it has refused or forgotten. Seed 1103 showed a first open that was
refused with `unknown_session` at version 1 and succeeded 50 ms later, after the upgrade. The same can happen after 30 minutes or a
restore. The chains are funded, and the payer gets unused ones back at the seal, so the manual lists it as a limit.

| Option | Why not |
| --- | --- |
| Answer `unavailable` at version 1 | Brokers of release 0.2 answer `unknown_session` anyway, and clients need that code to fall back |
| Put a time into the session ID | It would trust the viewer's clock |
| Keep every ended name | Memory would grow with every page load |

## Retirements

No way was found for a payer to cut off an accepted token. The argument has four parts:

- A nonce belongs to one process, so a second device or a returning wallet retires nothing of another.
- A process closes its pairs before it lists what it keeps, and a claim leaves that list only when its chain is closed or can never be credited.
- A page that returns from the back/forward cache accepts no chain under a retired nonce, and creates a new one.
- A retirement is irrevocable, so a leader that has an old one is right, and a leader that lacks one refuses.

The gateway's own cancellation is sent as the payer, after a check that the commitment names the sender as payer. The checker covers the
ledger's side. The client's side rests on reading and on the tests of `client`, since the checker does not use that package.

## Faults of the checker

| Symptom | Cause and change |
| --- | --- |
| `not_found` for a payer's redemption in the first second (seed 1107). It also made two planted bugs look caught | Clients started before all accounts were funded. They now start afterwards |
| `already_final` for a chain that nobody had closed (seed 1105) | The gateway had cancelled a released chain that its payee had given up. That is now an unknown attempt in the history |
| `unknown_session` late in a run (seed 1106) | The new limit of 256 sessions. It is accepted only if the account can have that many |
| A failed `OpenForPeers` counted as a failed HTTP request (seed 1111) | The upgrade request was traced. A gateway that has just started closes WebSockets until it has the settings |
| `-other-release` could not work | A new cluster is upgraded at once. The run now starts on the release, and keeps one broker there for a round of faults |
| The restore test knew neither the ninth account nor the corrections | It now repeats all of billing's operations |
| `restore` refused the uneven archive as damaged (seed 1210) | It now detects shards that are older than the manifest. The test takes the first backup's manifest, as an interrupted backup leaves it, and keeps its assertions |

## Results

At commit cd859b3, on a shared 32-core host with a load average of about 70:

| Run | Seeds | Operations | Faults | Violations |
| --- | --- | --- | --- | --- |
| 3 replicas | 1201 | 103,070 | 45 | 0 |
| 5 replicas, slow disk | 1202 | 68,116 | 33 | 0 |
| Upgrade from c3204ff | 1203 | 139,082 | 57 | 0 |
| Restores, with the corrected archive | 1210 to 1213 | | | 0 |
| Simulation | 3,000 from 7,200,000 | | | 0 |

After a rename, commit 9531a72 passed seed 1301 (68,883 operations, 29 faults) and 2,000 simulation seeds from 7,300,000.

Between the four fixes and that commit, nine campaigns passed (908,000 operations, 325 faults), as did 8 restores and 9,000 simulation
seeds. One more failed, with seed 1111 above. The checker caught all 18 planted bugs, and the simulation all 11.

## Changed assertions

Every Go test function and browser test of c3204ff was compared with its successor. Most differences are renames. Three checks had been lost, and are
restored: an oversized title, an entitlement with an unknown key, and that a slow reader blocks no other viewer.

| Change | Verdict |
| --- | --- |
| Title widths, gateway ranking, the archive's summaries and catch-up, the refusal of TLS 1.2 | Removed with their features |
| Close statuses, the chain that a returning wallet finalizes, `Flush` after a loss, the peer protocol's version | As strict, with the new documented value |
| Damage and gaps in the archive, title claims, the upgrade, the status page, handshake leases, purchases in a page | Replaced by tests with more cases |
| The limit on pings and on empty TLS records; the request rate of process tests | They follow new limits of the product |
| An altered manifest may also be refused for its header or version | Every altered byte is still refused |
| A slow reader loses no accepted signal | The budget for signals now prevents that backlog. Replies test the same queue |

## Not covered

The checker does not send purchases towards the bill, freezes, period closes, or changes of the price or the spend window. It corrects
downwards only an account without chains, and checks that an erasure leaves balances alone, not that names leave the disks. A chain
lives about as long as the gateway waits before its cancellation, so a wrong cancellation would rarely be seen. Days do not change
during a run. P4 and P9 rest on the tests that the manual names.

## Repeat on the final code

After commit e17ee63 came speed work in the ledger, the history, `payword` and the client, faster failure detection, the gateway's new schedule,
and an early change of gateway. A model that had written none of it read that difference against the promises. It found no way to lose, double or
forge credit, to read a stale balance, or to break the upgrade. The cache of signatures compares the whole key, root and signature, and stores only
successes. The shorter election timeouts cannot affect reads, which use no lease. The one changed format, the snapshot's history trailer, was never released.

| Fault | Change |
| --- | --- |
| The prefetch read the session index one window after checking its bounds. An entry with a new generation and then opens in a client-named session would have crashed every replica. No caller builds such an entry | The read checks the bounds. `TestOpensMayFollowANewGenerationInOneEntry` panicked before |
| The planted bug of the drain no longer matched the source | It is repaired, and `TestPlantedBugsMatchTheSource` checks the checker's patterns in every run |

At commit 1415ead, on 4 shared cores, with no seed run twice:

| Run | Seeds | Operations | Faults | Violations |
| --- | --- | --- | --- | --- |
| 3 replicas | 2201 | 92,309 | 40 | 0 |
| 5 replicas, slow disk | 2202 | 67,295 | 29 | 0 |
| Upgrade from c3204ff | 2203 | 138,751 | 57 | 0 |
| 3 replicas, `-direct` | 2204 | 100,117 | 39 | 0 |
| 3 replicas on 5 brokers | 2205 | 121,237 | 42 | 0 |
| Restores | 2210 to 2215 | 26,107 | | 0 |
| Simulation | 3,000 from 8,200,000 | | | 0 |

The checker caught all 18 planted bugs, each within 3 seeds, and the simulation all 11. Before the fixes, commit 02528cd had passed an upgrade
(seed 2101, 145,051 operations, 57 faults) and a direct run (seed 2102, 78,647 operations, 30 faults). The client's new hash chains and its change of
gateway rest on reading and on the tests of `client`.

| Changed test or checker | Verdict |
| --- | --- |
| `TestOpenIsRepeatedUnchanged` expects the repeat after 3 s instead of 30 | It follows the product, but had lost the full timeout. A case with a congested network restores that |
| The rolling upgrade takes each node of 0.2.0 out of the load balancer first | Less strict, and rightly: that release's manual states its race, and the upgrade steps now do. The rolling restart tests the current drain unaided |
| The load verifier accepts the refund of an unused chain once both parties have left | Less strict, and rightly: no client sees a gateway's cancellation. The exception also covers parties that have since returned, but no chain with a revealed token |
| Browser tests steer hls.js before its first segments | The same assertions. Steering during those loads is no longer tested, since plain hls.js fails there too |
| An unfunded viewer waits for its refusal instead of its offer | The same assertions. The test was wrong, since no offer need follow a refusal |
| Browser outages are timed in the page, and run apart from other cases | The same limit. The test had counted its own delays |
| A damaged archive | Stricter: the random byte had two correct outcomes, and each now has a test |
| The backup test also waits for deposits; an oversized frame's refusal is read after a failed write | The same assertions. Both tests had races |
| The cost of a large ledger request, the size of a history segment, the delay of an empty title, the outcome at a paused leader | As strict or stricter, with the product's new values |
| A slow dial before a slow reply; a pause before a search without holders | The same assertions. The setup avoids new behaviour that has its own tests |
| Flipped commitments, repeated redemptions | Stricter |
| Observers, scratch memory, the polled socket, the listener's options, the Java peer's start | Renames and setup only |

# Checking the promises of 0.4.0

A model that had written none of the release's code listed its new promises, extended the checker, and ran it.

| Promise, besides P1 to P9 | In the history checker |
| --- | --- |
| A `Join` that is repeated through any gateway strands no escrow | A repeat gets the same chains. Their prompt release rests on `test/process`, since seals refund everything within seconds here |
| `PackedRedeem` equals `Redeem` | Added. The client sends nothing else, but no campaign had sent one |
| `duplicate` marks exactly the repeats | Added, for separate calls. Retries with one call ID rest on `test/process` |
| A restored cluster keeps every promise | Added to campaigns as `-restored`. The backup is of an empty ledger |
| Statements are complete while replicas are rebuilt | Yes, unless the run starts on 0.3.0 |
| 0.3.0 upgrades under load | Yes |
| A gateway that cannot serve withdraws | Partly: `-gateway-processes` was added, but the gateways are listed. Pools and load balancers rest on `test/fleet` |
| The kill switch; frozen accounts | No. They rest on their authors' tests |

## Faults of the system

Both came from deleting what seemed to serve only 0.2.0.

| Fault | Found by | Change |
| --- | --- | --- |
| The command could not change settings or rotate a key through a broker of 0.3.0, which requires `title_widths` | Seed 3102 at 7276353 | It sends an empty list |
| A broker of 0.3.0 that restarts while a member is down sends message type 64 until it has read the settings. Current leaders answered `malformed`. Billing then got a final refusal for writes whose earlier attempt had taken effect | Seed 3203 at 7159497, on 4 brokers. Reading had predicted only a stall, and seed 3102 on 3 brokers missed it | Leaders answer that form's read of the settings, and refuse the rest as `unavailable`. Restoring the whole form would have added a second way to deposit |

An earlier mixed run, at a load average above 200, had 23 failed requests in a rolling restart. All had retryable codes, and all fell into the first restart,
which took 28 s. The second took 6 s and failed none. Restarts exceeded the checker's 1.5 s before replicas move, and requests also failed while only gateways restarted.
That fits CPU starvation but does not prove it. None of the five later mixed campaigns broke that rule, as far as their printed violations show.

## Results

| Code | Run | Seed | Operations | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| 7276353 | 3 replicas | 3101 | 52,717 | 29 | Passed |
| 7276353 | Upgrade from 4105654 | 3102 | 85,784 | 7 | The first fault |
| With the first fix | The same | 3102 | 126,119 | 58 | Passed |
| With the first fix | Restored, 2 processes for each gateway | 3103 | 55,898 | 29 | Passed |
| 7159497 | 5 replicas, slow disk | 3201 | 62,621 | 29 | Passed |
| 7159497 | Restored, direct, 2 processes for each gateway | 3202 | 43,360 | 21 | Passed |
| 7159497 | Upgrade, 4 brokers | 3203 | 146,556 | 58 | The second fault |
| 680878e | The same | 3203 | 151,327 | 58 | Passed |
| 680878e | 2 processes for each gateway | 3301 | 59,543 | 29 | Passed |
| 680878e | Restored | 3302 | 58,144 | 29 | Passed |
| 680878e | Upgrade, 4 brokers, seven kinds of fault | 3303 | 61,554 | 26 | Passed |

The last four ran on the work tree that became 680878e, before its rebase. At 7159497, 1,500 simulation seeds from 9,200,000 passed, the checker caught all 20
planted bugs within 4 seeds each, and the simulation all 11. Restores of uneven archives were not repeated.

## Changed tests

A script listed each Go test of 4105654 that is gone or has lost a comparison, a number or a code. Those, and the differences of the browser tests and the checker, were read.

| Change | Verdict |
| --- | --- |
| An idle viewer leaves a silent host after 90 s instead of 15 | The target was withdrawn. The new test bounds the time on both sides, within 1 s |
| A request or login completes elsewhere in 6 s | Stricter than the earlier minute, for five faults with and without a load balancer, but on a simulated clock. `test/fleet` requires completion and only logs the times |
| A congested link; a gateway without the ledger | They had lost consecutive slow replies, the dial count and the least time before a move. These are restored. Five replies of 29 s now cost two or three speculative dials instead of one, as the new back-off intends |
| A short outage of the ledger may cost a dial | Changed design, and stricter in that no viewer moves |
| The checker accepts `not_found` for a join | Too loose: every join could have been empty. A run now fails if such replies exceed both 10 and the successful ones |
| Old and new viewers share a swarm but do not pair | The replaced cases were not in 0.3.0. It is a limit of the product |
| Each process of a host has metrics, where each had viewers | Changed design: spare processes stay empty. The acceptors have their own tests |
| A tampering relay: one payee instead of a limit on escrow | It still excludes a second funded pair, but not further chains to the first. Left |
| Playback with peers off; the model test; the upgrade test; the checker's gaps, expiries and rolling restarts | Stricter |
| First opens, tickets, token cursors, stored logs, a foreign host name, HTTP leases | Replaced or moved. Some successors were only matched by name |
| Standby escrow, poll states, process counts, rows of further titles, the periodic frame, jitter in status polls | They follow the product's new values |
| The tracker's refresh, unfunded offers, host silence, pongs during a request, the unlisted gateway, title widths | Removed with their features |
| A command from a gateway is forbidden | Removed with the message, and restored with it |

## Tests changed after that check

A model that had written none of these changes compared each test with its predecessor. The overload scenarios were read, not run.

| Change | Verdict |
| --- | --- |
| On a simulated clock: standby replacement, tampering relays, a closed neighbourhood, the standby escrow limit, a silent payee, a slow chunk | As strict or stricter: exact escrow, a bound on both sides of the chunk's time, a case below the limit, proof that a relay tampered. Their ledger is now a model; `test/playback` still settles other pairs on the real one |
| On a simulated clock: the spending limit | It no longer played on after the limit, so a later purchase would have passed. Restored |
| Playback tests use the default uplink | Stricter. The test of standby slots follows the initial rate, with 3 slots instead of 5 |
| Two earning tabs have a swarm each | The same assertions. Two tabs of one account in one swarm are no longer tested in a browser |
| The native peer changes its rendition before it downloads from a page | The same assertions. It avoids the [documented](../../docs/pairing.md) wait for the periodic frame |
| A page restores the buffer limit that hls.js halves | Set-up only |
| The authorization test repeats a request with an unknown outcome | As strict: the final code is still compared |
| The status figures' test follows the progress log | A change of that log's text would have dropped the pause silently. It now fails |
| The statement test deposits in requests of 2,000 | The same assertions. It no longer sends 300,000 items in one call, which was set-up |
| Failover cases skip without IPv6; the rolling restart is sequential again | As strict in CI, where nothing is skipped |
| The fuzz test cuts a rollout order one byte after its limit | As strict at the limit. Larger bodies still go to the other routes. Both limits now come from the gateway's constants |
| Health checks under throttling count 0 joins instead of 1 | As strict: each must still be served at a share of 0 |
| Joins: 540 a second instead of 600, with more CPU | As strict, since the test fails unless the load is 3 times the capacity. No run offers less than that capacity, so a loss that all runs share would pass |
| Joins: the run behind nginx does not set the capacity | Right for the others. That run itself need not be at 3 times its capacity, nor admit 80% of it |
| A restart of all gateways is observed for 540 s instead of 400 | **Less strict.** The run behind HAProxy then needed 430 s. The goal names no time, and the latest runs need at most 350 s, so 400 s can return |
| The burst of redemptions lasts 8 s instead of 5, and then has 8,000 viewers instead of 20,000 | A lighter load on brokers that are limited in proportion. It still requires redemptions to take 4 s, and adds a use of 80% and the p99 within the burst. It [still fails](broker-overload.md) |
| After a total cut, only redemptions have a bound on their p99 | Less strict: opens on surviving connections are unchecked, because the figure mixes them with joiners' |

The browser test of the installed package failed 7 of 7 times during this review, and its page did not pair at c043009 either. Its native peer read 60 segments in 0.5 s, and their announcement
waited for the periodic frame, by which time the page had the whole title. It paired only if the reads took about 4 s, probably because an unfunded peer's balance read then carried
the announcement. The peer is now funded and seeks, and the page paired at all five speeds that were tried. The assertions are the same. Nobody else has checked this change.

## Repeat on the final code of 0.4.0

A model that had written none of the changes since c043009 read those to the handover, the bulk window, tickets, withdrawal and the client's dials against the promises, and ran the checker at commit 5e17408. No seed ran twice.

| Run | Seeds | Operations | Faults | Violations |
| --- | --- | --- | --- | --- |
| Upgrade from 4105654, 4 brokers | 4101 | 141,436 | 58 | 0 |
| Restored, 2 processes for each gateway | 4102 | 52,720 | 29 | 0 |
| Direct | 4103 | 43,638 | 21 | 0 |
| 5 replicas, slow disk | 4104 | 60,078 | 29 | 0 |
| Restores of uneven archives | 4110 to 4112 | 10,140 | | 0 |

The checker has no load balancer and no bulk results. Deferred tickets, a congested gateway and the dials of `Close` rest on their unit tests. The simulation and the planted bugs were not repeated.
At 1da70b6, a separate run sent 2.7 million bulk deposits under 22 broker faults, and every amount and balance was exact. Of two equal items in one request, either can be the `duplicate`.

Another run had 200 native clients on two hosts behind `deploy/haproxy.cfg`. The figures are the slowest balance read of each run.

| Fault | 1da70b6 | 5e17408, with a changed `haproxy.cfg` |
| --- | --- | --- |
| One host is paused | 3.4, 3.3, 3.3 s | 3.3, 3.2 s |
| Both restart after 15 s | 2.6, 2.7, 2.4 s | 7.8, 7.7 s |
| Both are paused for 8 s, and one again 5 s later | **98 reads had no reply in 100 s** | Not run; the client is the same |
| The same, with a timely reply in between | 3.1 s | **16.4**, 3.2 s |

The third row misses the goal of 6 s: a late reply suspends speculative dials for 77 to 307 s, which protects a congested network. [The manual](../../docs/monitoring.md#able-to-serve) now says so.
The 16.4 s probably belong to a client that had just moved, which was not confirmed.

| Changed test | Verdict |
| --- | --- |
| The installed package's native peer is funded and seeks | As strict: set-up only |
| The status figures' pause; the uplink under pauses | Stricter. No test failed without the undoing of a rate cut, which now has one |
| A page with two URLs and a hung host | Stricter, since it adds logins, although both miss the hung host in one run of four. It had dropped the move to a name in the directory, which is restored |

## Repeat after the rewrite of load shedding

A model that had not written commit ca13f1d read its router against the promises, and found no wrong answer.

| Question | Verdict |
| --- | --- |
| Replies after a split | A request moves with its recipient and deadline, and the two parts have the bytes of the whole |
| `overloaded` after an effect | The router refuses only unsent batches, and those that a broker has redirected without effect |
| Reordering | An open follows the reply to its session, or names its own. A read follows the replies to the writes that it must include. A retirement lists its unacknowledged chains |
| Admin credentials | Only gateways split batches, and they send no admin token. Only a comment forbids the combination |
| Requests held for ever; redirect loops | The sweep runs while any bytes are queued. A redirect by itself sends nothing to the same broker |
| Brokers of 0.3.0 | There is no new packet, and they answer pings in the same way |

Two observations concern only speed, come from reading, and were left. A broker's prompt `overloaded` no longer lowers the limit, which the old test required
and the manual no longer promises. The answer to a tracker's heartbeat can be taken for that of a timed ping, so a distant broker can seem saturated until the link reconnects.

**The new unit tests were less strict.** Of 20 mutations, 10 passed them. With the tests that were added, all 20 fail. Nobody else has checked those tests.

| Mutations that passed | Test that now fails |
| --- | --- |
| A split swaps recipients, or loses the account | `TestSplitBatchesGiveEachRequestOneTrueReplyUnderFaults` |
| A split restarts the timeout | `TestSplitBatchKeepsItsDeadline` |
| The limit never falls, ignores timeouts, or never recovers | `TestLimitFallsWithTimeoutsAndRecovers` |
| Joiners have no reserve, or one of 32 MiB | `TestJoinersHaveALimitAndAReserveOfTheirOwn` |
| A backlog refuses no packed interim redemption, or no offer | `TestABacklogRefusesInterimRedemptionsFirst` |

The old limit admitted at most 250 of 4,000 requests in the sixth round of timeouts. The new one sends 387 then, since it is not halved before it is reached, so its test allows a seventh round.

The checker ran at commit e2a0dbe, all runs at once on 32 cores, the campaigns with `-duration 1m`. No seed ran twice.

| Run | Seeds | Operations | Faults | `overloaded` results | Violations |
| --- | --- | --- | --- | --- | --- |
| Upgrade from 4105654, 4 brokers | 5101 | 128,279 | 58 | 11 | 0 |
| Restored, 2 processes for each gateway | 5102 | 51,993 | 29 | 3 | 0 |
| Direct | 5103 | 41,536 | 21 | 0 | 0 |
| 5 replicas, slow disk | 5104 | 62,251 | 29 | 0 | 0 |
| A limit of 256 bytes | 5105 | 36,981 | 29 | 41 | 0 |
| The same, direct | 5106 | 29,587 | 21 | 24 | 0 |
| Upgrade from 4105654, with current gateways while the brokers are mixed | 5107 | 103,597 | 58 | 1 | 0 |
| Restores of uneven archives | 5110 to 5112 | 8,956 | | | 0 |

Three runs needed a one-line change that is not committed. For seeds 5105 and 5106, `findSpareBytesLocked` used 256 instead of the limit, so that the checker's light load is held and split.
For seed 5107, the checker's `restart` gave gateways the current release, as a Helm upgrade does. It otherwise keeps them on 0.3.0 while the releases are mixed.

No history was recorded with saturated brokers. The simulation, the planted bugs and the runs behind a load balancer were not repeated.
