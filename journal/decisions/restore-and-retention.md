# What a restore keeps, and what the ledger must not forget

Its first two sections are replaced by [A restore changes no account](restore-changes-no-account.md).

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

## Reconciling the shards

Applying everything had more costs than its table row says. Reading the code against a kill test showed four:

- The flag that turns differences into losses was set by any unmatched entry, and for good. After one ordinary restore, the audit never
  again checked anything between two shards.
- A chain that the payer had settled was open again at the payee, so refunded tokens could still be credited.
- A redemption without its open counted as paid, so every later period report understated the liability.
- A deposit could survive without the claim of its reference, which another account could then use.

| Option | Drawback |
| --- | --- |
| Define the archive to end at the cut, and stop there | Exact and simple. But if one shard is lost an hour before the others, the cut is an hour old |
| Stop at the cut, then execute the later operations again, without opens | Loses every chain opened after the cut, so it has the same problem |
| Skip only the unmatched operations | The payer's later opens then get other lengths and sequences than their signed commitments |
| Name the payer in each redemption entry | 16 more bytes on the hot path, and a format change, for an event that happens once in years |
| Fund the lost opens with a synthetic deposit | `deposited` would no longer equal what billing sent |
| **Apply everything, then repair the state** | The platform pays for redemptions whose open is lost, from its fees |

The repair needs no new format: the restored state is written as a snapshot, and only existing counters change. A settlement without its
redemption is undone by a refund rather than by reopening the chain, because the payer may have escrowed the first refund again. The result
equals that of any other unarchived redemption. The first version recorded every event after the cut, an estimated 2 GB a minute at the
peak if one shard's archive ends early. It now forces one blocked entry for each shard, advances to the next cut, and records only
events that lack their cause at that moment.

The size of the remainder turned out to be the archive's own doing. Each shard had a ticker that was reset after its fetch, so the
shards drifted apart. They now fetch at multiples of a second, still independently. A dependency takes at least one batch window to
form, which is longer than a round's spread. `bench ledger --accounts 50000 --rate 20000`, with SIGKILL for the brokers and the backup
after 12 to 15 s, alternating builds on 4 cores:

| Runs | Fetches | With unfunded credit | Its range, in micro-credits |
| --- | --- | --- | --- |
| 12 | Drifting | 10 | 64,000 to 4.4 million |
| 12 | Aligned | 0 | |
| 8, beside a compiler | Drifting | 8 | 6,400 to 476,800 |
| 8, beside a compiler | Aligned | 2 | 3.3 and 6.3 million |

The two large values are presumably kills in the middle of a slow round, which leave some shards a whole second ahead. Alignment alone
changes how often there is a difference; the repair alone changes none of these sums, but makes the audit exact and stops them growing.

## What the archive keeps

At 57 bytes for each operation, entries grow by 82 GB an hour at the peak, so `--retain` deletes them up to an old snapshot. It is off by
default, because it deletes the only record of single payments. Summaries take about 0.5 GB a day.
Folding old ones into an opening balance would save about 130 GB a year, and was not built: it needs an atomic change of two files.

Deposit references were left without expiry, at about 2 GB of memory a month. Expiry would turn a late repeat of an import into a second
credit unless references carry a date, which changes the billing contract, and deleting rows needs a new snapshot format.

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
