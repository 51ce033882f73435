# The payee's shard redeems

## Problem

Payer and payee are on different shards 15 times in 16. An acknowledged redemption must be durable, credited once, and visible in the
payee's next balance read. The options were compared by counting commits and messages; only the chosen one was built.

| Option | Commits before the acknowledgement | Messages between shards | With the other shard down |
| --- | --- | --- | --- |
| Two-phase commit | 3 | 2 round trips for each redemption | Blocks |
| Payer's shard redeems, and forwards the credit | 1, but the payee's balance read is then stale; 2 to avoid that | 1 item for each redemption | Blocks, or reads are stale |
| **Payee's shard redeems against the commitment** | 1 | 1 item for each chain | Unaffected |

An uploader's frame carries redemptions from several payers. On the payee's shard they are one operation with one account lookup; on the
payers' shards they would be split.

## What it costs

- The payee's shard learns of a chain only from a redemption, so it must remember closed chains to refuse a replay. Sequences are
  consecutive for each pair of shards, which makes that a bitmap, dropped at each seal.
- Only the payee's shard knows when a refund is safe, hence the exchange "ended", "sealed".
- No instant shows both halves of a payment. The audit uses inequalities between counters from two rounds. Bounds on value alone are too loose
  to notice a lost high-water mark, because the unused part of the escrow hides it, so it also counts tokens: redeemed tokens, less
  open marks and the outbox, must all be settled. `TestAuditDetectsCorruptState` plants seven faults.

## Mistakes

- The first version set the seal's deadline when "ended" arrived. The next tick covers time from before that, so the window could be one
  tick short. Sealing before adding the tick does not fix it when ticks differ in length. The wait now starts at the first tick after.
- The audit first relaxed its checks between shards after any new generation, so one restore would have weakened it for good. A restore
  now stops at a consistent cut and says so in its entry; only an override relaxes the checks.
