# Tokens count as used at their chain's open

## Problem

K58, K144, K185, K214, K222 and K223 had one cause. The ledger charged tokens when their chain settled, so a correction, an expiry or a chargeback could not tell which deposit or earnings had paid for them.
Tags on later chains and counters for single cases had repaired some histories and broken others.

## Options

| Option | Verdict |
| --- | --- |
| Record the deposits and earnings that fund each chain | Exact, but the outcome then depends on which of two chains is refunded. Earnings can pay while a deposit lies in an unused chain, and a correction then takes that deposit |
| Assume that open chains are used in full, and give credit back at the refund | It needs negative events and counters, and puts a subscriber in debt for unused escrow |
| **Count the tokens at the chain's open, and replay what followed** | A chain that refunds everything changes nothing, and an account without open chains is the specification |

## Design

A billing operation that finds open chains starts a *timeline* of the account: its state without the chains' tokens, the operations since, and the sums of the payments between them. A settlement adds its
tokens to the segment in which the chain was opened. The ledger replays the timeline with all open chains redeemed and with all refunded, and takes what is owed in every case. Steps before the first open chain are
final and leave the timeline, which ends with the last of them. Escrow records keep their 12 bytes, and an account without a timeline pays for one test of a flag.

A top-up keeps counting escrow towards its level, or an allowance could be carried over inside open chains. For the replay of a later chargeback, the use that it has counted moves behind it.

## What the seeded comparison found

If the amounts of chargebacks are fixed, more tokens never leave more deposits, so the two replays bound every amount. Those amounts can rise and fall with the tokens, though.

| Attempt | Histories that differed from the oracle | Cause |
| --- | --- | --- |
| The two replays bound every correction | 48 of 80,000 | The account spent, or a chargeback took, credit that a later correction needed after a partial refund |
| Such credit is reserved | 12 of 160,000 | A chargeback changes whether deposits or earnings have paid, so a correction can take most after a partial refund |
| The escrow before a chargeback is a margin for later steps | 6 of 240,000 | The reserve ended when the chargeback left the timeline, although its credit was still in escrow |
| The reserve lasts until the chargeback is collected | 0 of 240,000 | |

A test stops at the first difference of each seed, so the figures are lower bounds. A tester's fuzzer then met the reserve in its third history, so the margin is now only the uncertain part of
the chargebacks' amounts. The bounds of a second chargeback are tested, not proved. If one is ever too narrow, the amounts that two operations report can shift between them, and a correction can fall short.

## Cost

A timeline with one operation takes 650 bytes. Expiring 16,384 gifts that are all in escrow took 50 ms instead of 13 ms, and a snapshot with that many timelines paused the shard for 0.6 ms.
A disputable top-up takes about 2.6 µs instead of 2.0 µs, because its history is now copied. These were measured on a busy host.

Two things are new for an account with open chains. Available credit can be reserved for a correction that follows a chargeback, and a debt can wait beside credit until the refunds show which class repays it.

## Tests

`evaluateHistory` is the rule for a whole history, and knows nothing of escrow. `TestAllShortHistoriesWithOpenChainsMatchTheOracle` compares every history of five commands, followed by every outcome of its
open chains, and passed with six (`-history-length`). `TestSeededHistoriesWithOpenChainsMatchTheOracle` compares longer ones over all classes. Both check the balance, each amount, the range that each earlier result
had promised, and the deposits that remain. The model test no longer exempts any chain from its check that earnings are never taken, and `TestRefundedChainsChangeNoOutcomeOfTheOracle` excuses no case.
