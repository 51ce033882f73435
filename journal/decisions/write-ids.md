# Answers that survive a retry, a period close and a typo

## `duplicate` during a failover

The admin server and its client repeat a write whose outcome is unknown. The ledger answered the repeat as a duplicate, so 3,904 of 16,000 first deposits were reported as
"nothing changed".

| Option | Verdict |
| --- | --- |
| Clear `duplicate` after an unknown attempt | A real repeat is then reported as credited |
| Believe the answer to the reference's claim | That answer can be lost too, a chargeback has no claim, and the client's retry at another broker starts afresh |
| Read each reference first | One more round for each import, with the same gap at another broker |
| Store the caller's ID in the deposit's row | The row has no room, and spilled files are immutable |
| A set of recent IDs, one for each write | About 28 bytes for each write, or 560 MB for an import of 20 million |
| **One bit for each write, in groups of 256 under the call's ID** | 48 bytes for each group and shard, and at most 65,536 groups |

A group's key also covers its operations, so an ID that is reused for other items matches nothing. A retry after more than 32,768 later groups may be a duplicate again.

The first test killed each broker under 8 callers, and caught the fault in only 1 of 3 runs. With 16 callers and a paused majority, it did in 2 of 2.

## A quote across a period close

`bill_spent` returns to 0, so an old quote equalled a new one. A cumulative `bill_spent` would have repaired old viewers too, but pages show that figure. Refusing a
repeat of last period's values would refuse someone who pays the same each month. The quote now names its period. Viewers of release 0.3 refuse trailing bytes, so only
a request that asks for the field gets it, and those viewers keep the fault.

## A mistyped account

Refusing the invoice in the ledger was not enough: its reference had been claimed for the wrong account one step earlier, as with `adjust` and `lower-allowance`. Releasing
the claim would race a delayed copy of the write. So the server now reads the account before it claims.

## Cost

The broker's CPU seconds for 200,000 rows, with one replica, in three alternating runs on a busy host:

| Import | Release 0.3 | Now |
| --- | --- | --- |
| Deposits, which gain write IDs | 3.65, 2.97, 3.38 | 3.32, 4.19, 3.21 |
| Invoices, which also gain the read | 3.80, 3.92, 3.84 | 5.09, 4.47, 5.33 |

Only the read's cost, about 30%, exceeds the noise. An earlier attempt at a load average of 300 was discarded, because several imports timed out.
