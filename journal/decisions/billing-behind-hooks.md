# Billing behind an interface of the ledger

## The problem

A reader who followed one payment through `internal/ledger` had to read corrections, expiring promo and chargebacks too. `open.go`, `redeem.go` and `spend.go`
tested billing's flags and called its methods at about a dozen points, and all of it was methods of `Shard`.

## The options

| Option | Result |
| --- | --- |
| A package for billing | Not built. Billing writes the account's row, the totals and the events within the same operation, and shares the copy-on-write tables. A package would need most of those exported |
| An observer that follows each change of a balance | Not built. Billing also refuses a chain and withholds credit, so it is not only an observer |
| **Two types over the shard, and an interface for the path of a payment** | Built. `billing` and `chargebacks` have the methods, and a payment calls the seven of `billingHooks` |

The compiler now keeps a payment from calling billing's other methods. It does not keep it from reading `billingState`, which the snapshot code needs too.
`Shard` still has 138 methods.

## The cost

The compiler does not devirtualize the calls, so `escrowRecord` is passed by value, which keeps it off the heap. `BenchmarkApply/batch=8` took 962, 834 and 906 ns for each operation before,
and 899, 906 and 901 ns after, in alternating runs on one core of a busy host. With batches of 1,024 it took 639, 568 and 687 ns before, and 614, 764 and 813 ns after, and with client sessions 844, 862 and 852 against 779, 928 and 765 ns.
So these runs show no difference that is consistent, and cannot exclude one of 10%.

The model tests, the oracles and the stored snapshots of earlier releases passed unchanged.
