# The feed holds entries, not events

## Problem

Statements, the offline audit, the ring report and restore all need an ordered history. It is always on, so its cost on the brokers counts.

## What a broker writes

| Option | Cost on each replica | Enough for a restore |
| --- | --- | --- |
| Events, built during Apply | Three events of about 60 bytes for each chain, and their encoding | No: sessions, references and cursors are missing |
| Keep the Raft log for longer | Nothing | Yes, but a stopped reader would hold up truncation, and a rebuilt replica has no log |
| **A copy of each entry, in a bounded spool** | 57 bytes for each operation, one hash and one copy; a write each second | Yes |

The archive derives events by replaying the ledger's own code with an observer. That costs a fourth replica's CPU and memory, on a host
that serves no request. It also means that the offline audit checks events against tables and conservation, but cannot notice a rule that
the ledger applies wrongly on both sides; the model test covers that.

The spool needs no fsync for each entry, because a restart applies the log since the last snapshot again. It is synced before each
snapshot. The ledger chains a hash over its entries, which is the record's checksum and also tells a forked history from a continued one.

## Statements

Replaying a shard for one statement is linear in its traffic. Counters in each account row would cost the brokers memory and still give no
days. The archive keeps one sorted file for each shard and day, so a statement is a binary search for each day: 0.1 s at 1.25 million
accounts in the shard. Each file records the cursor that it includes, so a replay from an older snapshot adds nothing twice.

## A consistent backup without a barrier

Snapshots of 16 shards are taken at different times. Pausing the cluster is out of the question, and markers would have to travel with
the commitments that viewers carry between shards. But each entry names its causes: a redemption its chain's sequence, a delivery its
offsets, an acknowledgement the receiver's cursor. A restore applies an entry only once the other shards have passed those, and so stops at
the last consistent cut. A snapshot must not be ahead of that cut, so one more round of fetches follows each. Until then the archive is
marked incomplete, and a restore from it reports losses.

## Rings

Closure alone cannot work, because the audience of a rare title is closed too. The report also needs a circle, an impossible rate or an
impossible duration. Tuning, on three generated nights with 1,032 ring members:

| Merge order | Least closure | Penalty for each member | Precision | Recall |
| --- | --- | --- | --- | --- |
| Affinity | 0.6 | 0 | 0.864 | 0.651 |
| Affinity | 0.6 | 0.01 | 0.916 | 0.636 |
| Affinity | 0.4 | 0.01 | 0.827 | 0.733 |
| Affinity × value | 0.6 | 0 | 0.960 | 0.679 |
| Affinity × value | 0.6 | 0.01 | 0.991 | 0.665 |
| Affinity × value | 0.4 | 0.01 | 0.921 | 0.802 |

Affinity alone joins a member to an honest viewer of a rare title before the ring has formed. The chosen values, 0.5 and 0.005, gave 0.978
and 0.749 on ten other nights. With the first row's values, a real cluster under `cheaters.json` with 1,000 viewers and two rings of 20
yielded two groups, of 20 and 21 accounts.
