# Tokens are not transferable

## Problem

Uploaders are also viewers, so it is tempting to let them spend a received token at the next peer without the broker. That would remove
most redemptions. This was decided by argument; no transferable scheme was built.

## Options

| Option | Double spending | Consequence |
| --- | --- | --- |
| Transferable coins with a signed trail of holders | Detected when two copies reach the broker | Punishment needs an identity that is worth something, and an account costs nothing. The second holder, or the operator, loses. Each hop also adds a signature check (68 µs against 0.1 µs for a hash) |
| One chain for many payees | Prevented only if each payee asks the broker first | One ledger operation for each chunk: 3.2 million a second |
| One payee for each chain, on credit | Impossible across payees | The payer can open chains beyond its balance, so an accepted token may be unfunded |
| **One payee for each chain, escrowed in full** | Impossible | One open and at least one redemption for each pair; funds are locked while a chain is open |

## Decision

The last option is the only one in which a token that passes an offline check is certain to be paid. Credit still circulates, through the
ledger: an acknowledged redemption funds the uploader's own chains at once.

Its cost is locked escrow. A chain gets 1/8 of the usable balance, so a request is shortened long before it is refused. A fixed share
alone lets one payee lock nearly everything (1 − (7/8)^n, 93% after 20 chains), so the share halves for each unsettled chain beyond three
to the same payee. `TestOnePayeeCannotLockMostFunds` holds it under 55% after 100 chains.

The first plan was a reputation for each payee. It fails because opens run on the payer's shard: an exact table needs every payee on every
shard, and a hashed one is swamped by the 18 million abandoned chains that a day at the peak rate leaves on a shard. Sixteen 4-bit
counters in the payer's own row cost 8 bytes and no further cache miss. They do not stop a payee that uses many accounts.

In a 30 s run of `cheaters.json` with 1,000 viewers, `bench` reported 0.00% of funded viewers refused because of their own escrow.
