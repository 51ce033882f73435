# A chargeback after a correction

## Problem

A chargeback took all that its deposit had credited, whatever had happened since. After a cancellation, it took the same allowance again, out of earnings. It
also charged allowance in escrow at once, while a new subscription still counted that escrow towards its level and credited too little.

The rule now is that the order does not matter: an account ends as if the chargeback had preceded the corrections that followed its deposit.

## Which corrections overlap

These options were judged by counterexample. Only the last was built.

| Option | Counterexample |
| --- | --- |
| One sum of all that corrections took | Cancel, subscribe again, use it all, charge back: the old cancellation excuses the debt |
| That sum, reset by each deposit | Cancel A, subscribe B, charge back A: it takes B |
| Take remaining deposits first, and deduct only afterwards | The same |
| Always deduct later corrections | Correct an unrelated typo of 7,000, then charge back: the account keeps 7,000 |
| A remainder for each deposit | Exact, but deposit rows leave memory, and every settlement would update one |
| **A list of corrections for each account, with the deposits that each left** | A chargeback overlaps one only as far as it exceeds what was left |

A deposit's row had one spare byte, and spilled rows cannot grow. It now holds the account's count of corrections modulo 256. After a wrap, a chargeback sees too few
corrections, never an earlier one. Accounts without both a disputable deposit and a correction store nothing more.

## Escrow

Charging allowance in escrow to cash turned earnings into allowance at the refund. Reversing that later needs counters that decrease. So that part is now a lot, like a
cancellation's, and only what payees redeem is charged to cash or debt. Cash in escrow keeps its immediate debt, because its refund is cash again.

## What the model found

The model test now charges back every deposit at the end, and bounds all that was taken. One seed in 100 exceeded the bound, by 2,398 of 914,113. There, allowance had
repaid the debt for cash in escrow, so the refund was a cash deposit again, and a later adjustment took it. The rule holds there, since that adjustment takes the same in either order.
The bound therefore includes such exchanges, and 600 seeds pass.

## Later top-ups

A top-up credits only the difference to its level. If January's unused allowance was charged back after February's top-up of 0, a paying subscriber had nothing, or
a debt if it had watched in February. In the other order it had its level. We first left that, for its cost in memory. Sizes are computed for 20 million subscribers.

| Option | Outcome |
| --- | --- |
| Treat each top-up as a correction | Exact, but grows by at least 480 MB a month without end |
| One sum of what was paid and not credited | A month that was unused long ago excuses the chargeback of a used one |
| Keep only the latest top-up | January unused, February used, March topped up: January's chargeback still takes March |
| **Keep the last four top-ups** | Exact for monthly billing within the dispute window of 120 days. 52 bytes and an index slot for each subscriber with disputable deposits, about 1.3 GB over all shards |

What a top-up has assumed is in a second table, which only chargebacks fill. In the list, it would be evicted, and charging back both months would leave the allowance.
