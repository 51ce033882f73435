# Staff access, audit records and the reasons of freezes

## Problem

A trial as a head of platform refused the launch. People shared long-lived tokens from the operator's key, only `billing` could freeze, reads and
refusals left no trace, and nobody could list the frozen accounts.

## Who verifies the provider's token

| Option | Verdict |
| --- | --- |
| Every route accepts it | It names no restore, so a broker that missed one would acknowledge writes. Each shard's leader would verify it on the reader of a batch connection, where an unknown key waits up to 3 s for the provider |
| The operator's machine exchanges it | That machine is no server |
| Brokers get `admin.key` | They could then sign kill-switch orders and the backup's token, and ending staff tokens would end billing's too |
| A key derived from the ledger key | It needs no setup, but could be replaced only by a rotation that takes 25 hours |
| **Brokers sign with `staff.key`** | One command and one more file in the bundle. Brokers are trusted already, since they hold the ledger keys |

An exchange alone does not solve the restore: a stale broker would issue a token of its own restore. The caller therefore sends the restore that it knows.
The client exchanges at the broker that it is about to call, so the existing attempts at other brokers cover it. A failed exchange must not end as a final refusal, which would deny the effect of an earlier attempt.

The viewers' verifier reads a string as a list with commas. For groups, whoever can name a group `chess,finance` would then be in `finance`, so a string is one group.

## Roles

A layer of permissions under the roles would have had one permission for each role. Letting `support` freeze would have given a write to every token that 0.5.0 issued as read-only, and it is the default role.
So `freeze` is a new role that includes the reads of `support`.

## Audit records

| Question | Decision |
| --- | --- |
| A file, the ledger or standard error | Standard error has collection, rotation and the protection against a stall already. A ledger entry for each read would make reads need a quorum, and `status` is most needed without one |
| One record, or one before and one after a write | One record, at the end. The earlier line stays, because a crash would otherwise hide the actor |
| The backup's polls | 16 shards make at least 16 requests a second, which at 300 bytes is a projected 400 MB a day. They are counted in one record a minute |
| Messages of failures | They quote names, which an erasure could not reach, so a record has only the code |

## Reasons of freezes

| Option | Verdict |
| --- | --- |
| In the ledger's state, as names are | It lasts for ever, but needs a new table, a blanked copy in archived snapshots, and another replaceable file in the archive and the bucket |
| **The note of a history item** | Erasure, archive, restore and statements handle it already. Brokers keep it for 100 days, and the archive for good |

The archive finds notes by entry, account and reference, and takes an item without a reference to have no note. A freeze has none, so its write ID stands in.
That also separates two freezes of one account in one entry. A viewer's own statement would have shown the new items, so they are removed there.
