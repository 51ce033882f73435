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

## Not changed

A top-up credits only the difference to its level. If January's unused allowance is charged back after February's top-up of 0, the account has no allowance until the next
one. Treating each top-up as a correction would store 24 bytes for each subscriber and month.
