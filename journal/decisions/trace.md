# Why was I not paid?

## Problem

Support could see an uploader's daily earnings, and nothing else. The ledger keeps no payee of an open chain, and a redemption that fails verification never reaches the log.

## Options

| Option | Verdict |
| --- | --- |
| Replay the archive | It has no refusal of a tag, a token or a key, and a query takes a replay of every shard |
| The last records of each account, in a table | Memory grows with the accounts, and each payment takes a cache miss |
| **Rings on each leader, searched in full** | A payment appends 64 bytes, and only the rare query pays |

Refusals have their own ring, since they are the answer to most questions and would otherwise last as long as the busiest traffic allows. Only the payee's own are kept, because anybody can submit a forged chain to any payee.

A chain's open and its redemptions are on different leaders. An open without a redemption therefore proves nothing unless every broker has answered and has records since that open. Otherwise its state is `unknown`.

## Measured

On one core of a busy AMD EPYC, `BenchmarkRecordTrace` takes 24 to 26 ns for each record. The ledger benchmark's published cost is 4.5 µs for each operation, so that is 0.6%.
In a 10 s profile of one broker under `bench ledger --rate 30000`, it had 1 sample of 95. No end-to-end comparison was run, since that difference is below its noise. A search of both full rings takes 15 ms.

I guessed that copying each record from the stack was the cost. Filling it in place measured 18, 25 and 28 ns against 24, 26 and 26, so the simpler code stayed.

The rings reach back only about 20 s at 50,000 records a second on one broker. Ten minutes of that would take 2 GB.
