# Taking back deposits without touching earnings

## Problem

A correction must not reverse acknowledged credit, but cash and promo each mixed deposits with earnings, and part of either may be in escrow.

## Options

| Option | Verdict |
| --- | --- |
| Treat a correction as a chargeback | It takes earnings and creates debt |
| Separate classes for deposits and earnings | A chain has one class, so this changes the terms that viewers sign and check |
| Mark each chain with the deposits that fund it | Exact, but it widens the 12-byte escrow record for a rare case |
| **One counter of remaining deposits for each class, and an order of spending** | Escrow counts as the beginning of that order, so whatever lies beyond it can be taken at once |

An expiring lot is first in the order, so its owner uses it before other credit. The first guess put a correction's lot there too. With 1,000 deposited and 100 in
escrow, a correction of 100 then became a shortfall although 900 was available. Corrections are last.

A spend first reduced only the deposits outside escrow. A later refund of earnings then counted as a deposit and could be taken. A spend now reduces all deposits except
those that a correction is waiting for. The model test follows the events with a lower bound of each account's earnings, and fails if any correction goes below it.

## Cost

The counters are a separate table, so accounts that pay with allowance never touch it. An account that has never earned needs no row either, since all it holds is
deposits. That saves about 65 bytes for each such account, or 1.3 GB on each replica at 20 million. The upgrade scans only the open chains. Deposits from before it
count as the balance less all past earnings, which is a lower bound and needs no replay.
