# What a restore keeps, and what the ledger must not forget

## Entries after the consistent cut

The archive fetches each shard once a second, so the shards end at different times. The first restore stopped at the last consistent
cut. That dropped acknowledged entries (249 in one run), and with them every deposit queued behind one unmatched redemption.

| Option | Acknowledged entries | Audit afterwards |
| --- | --- | --- |
| Stop at the cut | Up to a second is lost | Exact |
| **Apply everything** | All kept | Differences between shards become reported losses, for good |
| Apply everything, and debit the payers of lost chains | All kept | Not possible: a redemption's entry does not name the payer |

A promise to a viewer outranks a check, so applying everything is the default and the cut is a flag. Making it the default exposed a loss
that the flag had hidden: a payee's shard replayed the acknowledgement of settlement items, and dropped them, although the payer's archive
ended before their delivery. The payer would have been refunded in full at the seal. The replay now ignores acknowledgements past the cut.
Delivering the items earlier was rejected: an earlier refund changes the length of the payer's later chains, so the replay would diverge.

## Bill credits

Each account held two bills, by the parity of the period, so a mistaken second close destroyed a month's export.

| Option | Drawback |
| --- | --- |
| Refuse a close until the previous period is exported | The ledger cannot know that the file was kept |
| Replay the archive to the cutoff | Needs a month of entries, which operators may delete |
| **An append-only row for each account and period** | 16 bytes each, for good; a deposit's reference already takes 81 or more |

The row also replaced the second bill, which shrank the account's extension from 96 to 64 bytes, and an export no longer scans accounts.

## Sessions

At 500 requests a second, one account could hold 900,000 sessions of 112 bytes on every replica. Refusing at a count would lock out an
honest device that restarts often, because expired rows are only counted down when they are reused. A new session therefore replaces the
account's least recently used one at 256. The list of an account's rows is derived, like the hash indexes, so the account row stays at 80 bytes.

## Serving before the generation notice

The first design had an overridden shard tell all others before it serves. Waiting would not reduce the loss. The escrow of a lost chain
is back in the payer's balance from the moment the entry is lost, and the payee's shard accepts the chain until the notice arrives,
whatever the payer's shard does meanwhile. Waiting would only make one shard's recovery depend on all others, so it was not built.
