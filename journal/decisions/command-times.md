# Commands at 20 million accounts

Every figure is from `scripts/time-commands.sh` on 8 cores of a host with a load average of 25 to 130, so a factor under 1.5 between two
runs means little.

| Command | Before | Change | After |
| --- | --- | --- | --- |
| `audit` | 1.0 to 1.5 s | Both rounds hashed and summed everything on every replica, but the first contributes only the counters between shards. It now reads those from the leaders, and the hash no longer copies pages | 0.52 to 0.54 s; 0.9 to 1.3 s in a busier run |
| `audit` | The row above | Only the leader sums its tables; equal hashes prove the rest | 0.32 to 0.68 s |
| `statement` with a follower | 0.34 to 0.37 s | Opening the archive verified the last 32 MiB segment of all 16 shards, none of which a statement reads | 0.06 to 0.09 s |
| `audit --offline` | 42 s | The final comparison ran for one shard at a time | 13 to 21 s |
| A deposit, then `statement` alone | 1.7 s | Unchanged summary rows are copied without decoding | 0.8 to 1.6 s |

## What did not help

One broker spends 12 s of CPU time on a million deposits, and the other two 3.6 s each, because it decodes all the JSON. Rotating the
requests through the brokers looked like the fix. In three alternating rounds it took 7.2 to 8.2 s, or 6.9 to 8.1 s with 12 requests in flight
instead of 6, against 7.3 to 9.5 s unchanged. All brokers shared the same cores, so that is within the noise, and it was not kept. It may
help on separate hosts. At a load average over 100, an earlier build took up to 11.8 s for the same import.

## What the runs found

- One broker start in ten took 10 s. A goroutine dump showed the runtime zeroing the 8 GiB allocation that reserves the huge-page heap: it
  does so whenever the range begins in used pages, which happens even before the first collection. In chunks of 16 MiB, the slowest of 120
  starts took 0.27 s.
- A restore after a broker replacement formatted the founders, one of which no longer existed. It now formats the listed brokers.

## A statement without a follower

It took 0.6 to 1.6 s, and had no upper bound: it verified and fetched all 16 shards, replayed one, and rewrote a summary of 115 MB.

| Option | Drawback |
| --- | --- |
| Only read the summaries | A new user who has run no backup sees one unexplained sum |
| Abandon the update at a deadline | Never completes at full size, and an abandoned snapshot download marks the archive incomplete |
| Let `up` run a follower | It would hold the lock that `backup` and `restore` need |
| Replay only the account's entries | A settlement names a chain, and only the whole shard's opens say whose it is |
| **Replay one shard in memory, write nothing, and stop at 700 ms** | A long backlog is shown as a sum |

With one broker on 4 cores and 20 million accounts, it took 0.59 to 0.71 s and itemized everything, so there is little margin before it
falls back to the sum. With no archive at all, it stopped at the deadline, after 0.73 to 0.77 s. The restore took 23 s in that run. It now
also claims 20 million references again, on one thread; that part was not timed by itself.

## The table of 0.2.0

    scripts/time-commands.sh ./chunkpay /tmp/timing 20000000

The script funds each account with one deposit, then times whole commands, process start included, three times each where a repeat does
the same work. Three brokers, a gateway and the command shared 8 cores of a virtual AMD EPYC host on which other work kept the load
average at 25 to 130 for 32 cores. The cluster had no viewers and no open chains. The table has the range of all samples, in seconds,
from one small run and two runs at full size. The rows of `statement` and `restore` at full size are from one run with
`REPLICA_COUNT=1` on 4 cores, at a load average of about 20.

| Command | 1,000 accounts | 20 million accounts |
| --- | --- | --- |
| `status`, `settings` | 0.04 to 0.07 | 0.03 to 0.08 |
| `balance`, `deposit`, `chargeback`, `bill-amount`, `freeze` | 0.03 to 0.09 | 0.03 to 0.08 |
| `spend` | 0.12 to 0.15 | 0.11 to 0.15 |
| `audit` | 0.12 to 0.15 | 0.32 to 0.68 |
| `period close`, `show`, `export` (3 bill credits) | 0.12 to 0.31 | 0.10 to 0.21 |
| `GET …/escrow`, `/metrics`, `/readyz` | 0.05 to 0.10 | 0.04 to 0.08 |
| `POST /v1/balances`, 10,000 items | 0.12 to 0.16 | 0.10 to 0.12 |
| `deposit --csv`, a million rows | 7.3 to 8.7 | 6.4 to 8.9 |
| `statement`, while `backup --follow` runs | 0.04 to 0.05 | 0.03 to 0.05 |
| `statement` without it, fully itemized | 0.04 to 0.05 | 0.61 to 0.71 |
| A deposit, then that `statement` | 0.08 to 0.09 | 0.59 to 0.71 |
| `statement` with no archive | 0.05 to 0.07 | 0.73 to 0.77, not itemized |
| `backup`, first | 0.36 | 27 to 37 |
| `backup`, with no backlog | 0.27 to 0.29 | 3.2 to 5.0 |
| `audit --offline` | 0.08 | 13 to 16 |
| `rings` | 0.05 | 7.0 to 7.4 |
| `events`, one shard | 0.07 | 4.3 to 4.4 |
| `restore` | 0.17 | 23 |
| Start after a restore, until ready | 0.54 | 6.4 to 6.9 |

The import needs about 25 s of CPU time in all, so it takes longer when fewer cores are free. A restore also replays the entries since the
last snapshots, at most about four times their size; these runs had almost none.

With three brokers, `backup --follow` and `bench ledger` on 4 shared cores and 16 shards:

| Load | Result |
| --- | --- |
| `--accounts 1000000 --rate 200000`, 60 s | The archive's lag had a median of 0.7 s and a maximum of 1.6 s. The backup used about 0.3 cores |
| `--accounts 50000 --rate 20000`, with the last 40% of two shards' archives cut off; 2 runs | The restore reconciled up to 1,963 entries. The online and offline audits were exact afterwards |
| `--accounts 50000 --rate 20000`, then SIGKILL for the brokers and the backup, and a restore; 20 runs | Every audit was exact. 18 runs had nothing to reconcile. In the other two, during which a compiler shared the cores, `unfunded_credit` was 3.3 and 6.3 million, which is the value of 0.1 s and 0.2 s of redemptions |

## Corrections and erasure

`scripts/time-commands.sh` measured whole commands three times each, on a 32-core virtual AMD EPYC host with a load average of 35 to 60. The small cluster had three
brokers, and the large one had one.

| Command | 1,000 accounts | 20 million accounts |
| --- | --- | --- |
| `adjust`, `deposit --expires`, `lower-allowance`, `grant-quality` | 0.02 to 0.03 s | 0.02 to 0.03 s |
| `pay-invoices`, a million rows | 4.3 to 5.5 s | 3.7 to 5.0 s |
| `erase` | 1.3 to 1.9 s | 3.4 to 6.2 s |
