# Bulk writes on a slow ledger

## The problem

On a busy host, under the race detector, an import of 70,000 deposits to one shard failed with `unknown`. In 0.3.0, `bench --accounts 20000000` had given up on 8 cores at
"a queue of the service is full". We suspected two recent changes to the brokers' timing. A log of every timed-out batch showed one older cause for both.

The commands keep six requests of 10,000 items in flight, and a broker passed all their operations to its router at once. The router waits 1.4 s. If the ledger
needed longer, the operations timed out, were applied anyway, and were sent again behind themselves. After 3 s the request failed, and its retry began with the first item.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Longer timeouts | They delay every failover, and a slower ledger fails again |
| Smaller requests from the commands | Billing systems call the same routes |
| A fixed limit of operations in flight | It is too low for a fast ledger or too high for a slow one |
| **A window for each request, sized by the time of the last calls** | Chosen. It starts above a full request, so a ledger that answers within 700 ms sees the same calls as before |

The 3 s of retries now apply to each window. The commands' timeout of 20 s grows by 1 s for each 20 kB of the body, so a broker that hangs in the middle of a full request
is left after about a minute.

## Results

Eight copies of `TestFirstDepositAfterARestartRecallsSpilledReferences` and of the rotation test shared 8 cores, under the race detector. The import failed in 12 of 16 runs before,
and in 0 of 24 after. With four copies it had passed 16 of 16. `TestBulkRequestsCompleteOnASlowLedger` has a ledger of 3,300 operations a second in virtual time. Ported to 0.3.0, it fails with
the message above. The run of 20 million accounts was not repeated.
