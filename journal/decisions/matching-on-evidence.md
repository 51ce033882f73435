# Matching on evidence

## The problem

A tracker ranked uploaders by what they announced. The `false_supply` cheater showed the cost before anything was changed:

| `sim`, seed 31 | Peer share without liars | With 5% of liars | Their share of first chains | Bytes seeded |
| --- | --- | --- | --- | --- |
| Scale 0.0001 | 95.0% | 81.4% | 95% | 290 MiB, and 0 |
| Scale 0.0005, real-network flags | 94.5% | 72.6% | 87% | 1,286 MiB, and 0 |

The liars' claimed capacity also switched seeding off, which nobody had aimed for. Unless stated, `sim` figures are one run each on an 8-core
AMD EPYC virtual machine, with `--unreachable-pairs 0.2 --connect-delay 700ms`.

## Whose reports count

A `sim` run takes 200 s, so rules were first compared in `model_test.go`: the busiest title against the real tracker, in about 2 s.
The first rule gave each reporter a bounded total weight, scaled by its own standing. It stopped plain liars and nothing else.

Liars' share of first chains, mean of two seeds:

| Rule | Never serve | 20% of accounts | Never connect | New account every 30 s | The same, with 1 connection and 4 searches | Honest for a minute, from then on |
| --- | --- | --- | --- | --- | --- | --- |
| Bounded weight only | 0.00 | 0.34 | 0.00 | 0.83 | 0.80 | 0.44 |
| With seniority alone, linear | 0.00 | 0.00 | 0.25 | 0.76 | 0.49 | 0.25 |
| With seniority alone, squared | 0.00 | 0.00 | 0.27 | 0.33 | 0.21 | 0.28 |
| With the penalty for searching alone | 0.00 | 0.01 | 0.00 | 0.81 | 0.80 | 0.12 |
| With capacity shared by an account's connections alone | 0.00 | 0.36 | 0.08 | 0.82 | 0.80 | 0.44 |
| Squared seniority and the penalty | 0.00 | 0.00 | 0.00 | 0.01 | 0.21 | 0.09 |
| All three (kept) | 0.00 | 0.00 | 0.00 | 0.00 | 0.21 | 0.06 |

Two guesses were wrong.

- **"The tracker chose the reporter."** A liar chooses whom it is introduced to, by announcing a transport bit, a network label or a position that only its
  ring uses. Requiring an introduction only keeps it from naming arbitrary accounts. So a ring can always vouch, and the weights have to absorb that.
- **"A bound for each account is enough."** Accounts are free and a vote lasts 10 minutes, so 100 liars that change account every 30 s cast the votes of 2,000.
  Seniority, which falls again when a reporter leaves, ties their weight to connections held over time.

Weights are computed when an account is evaluated, not when a vote is cast. Otherwise liars could bury everyone before the first honest report arrives.
The price is up to 16 pointers for each account.

## Classes or a window

The original design was a window of unresolved introductions that grows and shrinks with the evidence (`experiments/windowranking`). The alternative puts proven
accounts before all others and uses the window within a class. Both had the weights above.

| | Window alone | Classes (kept) |
| --- | --- | --- |
| Model: never serve, 20% of accounts, new accounts | 0.02, 0.20, 0.10 | 0.00, 0.00, 0.00 |
| Model: new accounts with 1 connection, honest for a minute | 0.17, 0.04 | 0.20, 0.06 |
| `sim` at 0.0005, no liars: peer share | 94.5% | 94.5% |
| 5% of liars: peer share, first chains | 92.8%, 0.053 | 94.4%, 0.000 |
| 20% of liars | 86.6%, 0.228 | 84.5%, 0.075 |

The window learns faster: with 20% of liars it reached a share of 84% at second 30, and the classes at second 50. But windows reopen, so its liars' share of first chains
rose to 0.3 to 0.8 in the second half, where the classes stayed near 0. Each class has its own list in a swarm. In one list, liars' connections would be
nine tenths of any sample, and no order could repair that.

## The viewer

- Three fifths of the pairs in the first 20 s were relayed, against a quarter without liars: liars introduced their rings. A failure now also ends the unproven pairs
  that the uploader introduced. In the same step, an account with over 3 uploaders lost its window. With 20% of liars, relayed pairs fell to a third, and the share went from 84.5% at
  scale 0.0005 to 90.3% at 0.001. The two changes were not measured apart.
- One request at a time until the first *chunk* starved pairs with an uploader of 2 Mbit/s, the rate at which every real one starts. Three playback tests caught it.
  The one request went to the earliest chunk, which such a link cannot deliver in time. A refusal now deepens the pipeline too.

## Escrow

Short chains for every new payee would add a frame to each relayed pair. So only a join's chains to unproven candidates are cut, to 64 tokens, and all other chains keep their
length until a budget of 1/16 of the balance runs low. A new process knows nothing but its balance, so it counts all earlier escrow against the budget.

| 50 liars that end each pair at once, 4 honest uploaders, 5 credits | 0.3.0 | Now |
| --- | --- | --- |
| Ten seeks | 25.1% | 6.3% |
| Ten sessions | 47.5% | 9.2% |

A session's first join precedes its first balance, so each can add 192 tokens beyond the budget.

## Seeding

Demand for just 30 seeders, and one account on 64 connections. On 0.3.0, each of three attacks left that title 0 ranges: asking for ranges, reporting demand for
another title, and claiming capacity. Now they cost at most 2, 0 and 1 ranges over 8 seeds. The first version of that test showed 4, because the attack also shifted the random
numbers; between seeds, the count varies by 2 with no attack.

Crediting an unknown account with the 8 Mbit/s that matching believes assigned 55 ranges where 37 were needed, so seeding believes twice as much. A rate limit on
ranges was dropped: one bound on what an account's ranges and claims together offset makes it unnecessary.

## Frozen accounts

The pushed pages are replaced by [linearizable reads](freeze-lists.md).

A gateway must know of a freeze before it signs a ticket, and asking the ledger would add a request to every join. Polling each broker costs a TLS handshake for each pair of processes.
So each shard's leader pushes pages of frozen IDs as tracker items, which gateways of 0.3.0 already ignore. An idle cluster sends nothing.

## Cost

`bench finale.json --scale 0.02` with the real-network flags, the rule (f5ea8c5) and its parent with full first chains at the same time on each of six machines.
Service CPU time rose by 1.7, 1.8, 1.8, 1.8, 2.3 and 2.5%, mostly in the brokers. Steady frames rose from 0.057 to 0.0586 a viewer-second, and peak memory by up to 3%.

| Without liars, scale 0.0005 | Peer share before and after | Seconds 30 to 90 | Offload |
| --- | --- | --- | --- |
| `finale.json` | 94.5%, 94.5% | 94.1%, 94.1% | 94.7%, 95.1% |
| `realistic.json`, 180 s | 53.7%, 54.2% | 50.8%, 51.4% | 50.6%, 51.1% |
| `thin-upload.json` | 48.2%, 48.1% | 48.4%, 48.2% | 47.8%, 47.6% |

After searches had moved into the periodic frame, `finale.json` was run again at scale 0.001, against a build with every part of the rule disabled:

| Seed | Peer share without and with the rule | Seconds 30 to 90 | Offload | Seeded |
| --- | --- | --- | --- | --- |
| 1 | 93.61%, 93.58% | 92.8%, 92.6% | 92.98%, 92.73% | 3,968 and 4,641 MiB |
| 31 | 93.57%, 93.39% | 92.6%, 92.5% | 93.65%, 92.61% | 2,449 and 4,442 MiB |

The second offload misses the aim of at most 1 point by 0.04. The likely cause is that honest spare capacity is credited only in part, so more is seeded, although the seeded bytes
also vary by that much between runs. Applying the limit to each bucket instead of each account would credit it in full, and let one account offset demand everywhere.

Letting a viewer search at once after a failure raised the share from 90.6% to 91.1% with 20% of liars, and from 91.4% to 91.9% with new accounts. The threat model's runs precede
that change, except the second with an honest minute.

Viewers of 0.3.0, which report nothing, had a share of 94.4% on the new service. An audience that reports nothing had 88.7% among 5% of liars, who got 13% of its first chains.

The liars' private transport bit had become that of TLS in the runs at scale 0.0005, so they found their rings only by the network label. With a bit of their own, 20% of liars
got 7.0% of first chains instead of 2.5%, and new accounts 6.6% instead of 1.8%. The threat model's runs have it.

## Strategies chosen against the rule

Every earlier liar left a request unanswered, which was the only silent way to be reported as failed. A review of the rule added liars that always answer, and that first
serve the 8 chunks of a good report. Each has 3 connections and searches only in its first 3 s. Scale 0.0005, seed 31, with seed 1 in parentheses:

| Liars | Peer share and first chains before | With the check for stalls |
| --- | --- | --- |
| None | 94.5% (92.5%) | 94.4% (92.5%) |
| 8 chunks, then `Busy` | 84.3%, 0.967 | 95.2%, 0.029 (93.9%, 0.007) |
| 8 chunks, then one byte a second | 90.8%, 0.167, and 1.1% rebuffering | 95.1%, 0.000 (93.8%, 0.056) |
| Always `Busy` | 90.1%, 0.407 | 94.3%, 0.000 |
| Always one byte a second | 93.8%, 0.000 | 94.0%, 0.000 |
| 8 chunks, then `Goodbye` | 95.2%, 0.946, and 30,358 chains against 12,878 | Not run; the check does not apply |

The first strategy beat the rule, and also switched seeding off. Trickling was expected to be worse, since it holds back requested chunks, but was milder.
The fault was in the viewer: it never withdrew a good report, and kept a proven uploader for up to 120 s without a chunk. It now drops and reports one that stalls for 4 s.
Offload without liars fell by 0.3 and 0.2 points, and `thin-upload.json`, where honest uploaders are often busy, kept its 48.2%.
A liar that tells the tracker it has capacity and tells the viewer it is saturated escapes the check on refusals. That was not run.

On a local cluster at scale 0.0001, `suspects` listed all 17 liars within a minute, and 3 s after their freeze none was listed or introduced. That held after a broker's restart,
an erasure and a restore. Two faults showed. Three honest uploaders were listed at times, at weights up to 0.8, for unused pairs alone.
And a frozen account that dialled a restarting gateway got a ticket in 4 of 4 attempts.
The list now starts at a weight of 2.5, and such a ticket lasts 2 minutes instead of 10. Refusing it would stop honest pairing while a shard has no leader.

## What remains

- An account that serves cannot be told from an honest one until it stops. Liars that serve for a minute get most first chains in that minute and the 10 to 20 s after it.
- Evidence and the count of an account's connections are for one tracker. With 12 brokers instead of 3, a liar's 16 connections mostly reach different trackers, and it looks like
  the `discreet` strategy. That layout was not run.
- Accounts that only report, stay for 2 minutes and search slowly have half the weight of a proven viewer. Each can make four unknown uploaders suspect. No run had them.
