# Settings in every shard

## Problem

Shard 0 stored the settings, and each broker polled them once a second. A leader that could not reach shard 0 had to guess: during an outage it must serve, and behind a
partition its prices may be replaced. Three fixes ([K63](../bugs/K63-replaced-prices-after-a-reboot.md), [K104](../bugs/K104-replaced-settings-behind-a-cut-link.md),
[K119](../bugs/K119-restart-without-the-settings.md)) added relaying between brokers and four timeouts. A partition that began within a second of a change still kept the old prices.

**Invariant.** Once a change of prices, windows or the signing key is acknowledged, no shard uses an earlier value.

## Options

| Option | Verdict |
| --- | --- |
| Stop a leader that cannot read shard 0, with or without a lease | Every payment then depends on one shard. A lease also depends on clocks |
| A new operation that stores a copy if its revision is higher, pushed by the leader of shard 0 | This was the plan. See below |
| **Each shard's existing metadata record holds a copy, replaced by compare-and-swap** | No new operation and no new snapshot field |

The plan had three flaws, all found by reading.

- A restore, or a rollback of all disks, can leave a copy at a higher revision than shard 0. The next change then reuses that revision, and the shard ignores it while reporting success.
- The leader of shard 0 has no admin token when it completes an interrupted change. Other leaders would have to accept prices on a broker's certificate alone, which [they must not](minting.md).
- With one cut link, between that leader and another, no change could complete.

So a writer reads the copy, then reads shard 0 linearizably, and then swaps the copy if it is unchanged. The new copy was current after the old one was written, whatever
their revisions are. The broker that has the request does this for all shards, with the operator's token. Each leader also does it for its own shards once a second, which completes an
interrupted change and makes restored shards converge on shard 0. That read existed already, for the addresses, and no acknowledged answer depends on it any more.

## What needs every shard

Only what an entry uses: prices, windows and the signing key. The rollout, addresses and published keys need only shard 0, so the kill switch and the replacement of a broker work while a shard is down.

The first rule was to wait if the request differs from the stored settings in one of those fields. But an operator who repeats a failed `settings --price 120` sends what shard 0 already has, and would be told
that it succeeded. The record therefore has `pending_revision`, a request that changes nothing waits while that is set, and the API shows it as `pending`. The end of a transition of the windows and
the seal deadlines of a replaced key also wait for it. Both had assumed that every broker knows a change after 3 s.

A change reaches the shards one by one. Before its acknowledgement, one shard can charge the new price while another still charges the old one, so each shard is a register of its own.

## Upgrade

A broker of 0.5.0 changes shard 0 alone, so a copy could stay outdated for as long as that release leads its shard. The leader of shard 0 therefore sets `has_copies` only at ledger version 5. Until then no
copy exists, and a leader uses its last linearizable read, as in 0.5.0 but without the relaying. Writing copies at once was rejected for that reason, and because a restore by 0.5.0 would refuse their format.

## Cost

Three alternating runs, with 3 brokers and 64 shards on a busy host, and seven changes of the price in each:

| | Median of each run | Slowest change |
| --- | --- | --- |
| 0.5.0 | 47, 40 and 27 ms | 143 ms |
| With copies | 526, 549 and 551 ms | 559 ms |

Probably the 63 concurrent requests make the router wait for a batch window at each later step. That was not examined, since changes are rare. An entry costs one more lock of its shard for each of the tariff and the policy.

## Tests

`TestRegistersHoldUnderFaults` in `test/history` checks each shard's price for linearizability. Two planted bugs, an acknowledgement by shard 0 alone and a leader that uses its polled settings, were each caught
by the first seed, and before any fault: the first read after a change already shows the second of lag that 0.5.0 had.
