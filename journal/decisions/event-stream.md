# One stream of events

## Problem

A warehouse had to run `chunkpay events --shard N --after CURSOR` on the backup's host, once for each shard, and each run replayed from a snapshot.

## Where the events come from

| Option | Verdict |
| --- | --- |
| Brokers serve their history items | They have 100 days of deposits and spends, but no event of a chain, so the warehouse would lack every earning |
| Brokers spool all events | [The feed](event-feed.md) was chosen to avoid three encoded events for each chain on every replica. Notes, erasure, gaps and restores would all need a second implementation |
| The backup serves readers itself | It would need the admin keys, the staff key, audit records and a certificate for its public name |
| **The backup serves brokers, which relay** | It reuses the archive's replay with its answers for gaps and restores, and the brokers' tokens and audit records. It needs one address in the configuration, and a certificate that each bundle issues |

The price is that `GET /v1/events` needs a running backup, and that a following stream holds another copy of the ledger in that process.

## Pages or a stream

A page from a cursor needs the state at that cursor, so paging would replay from a snapshot each time, or need a cache of replays. A stream keeps its replay, and moves it to a fresh view of the archive each round.
It does that only within the last timeline. After a gap or a restore it starts again from its cursor, so that the checks of a cursor exist once.

A cursor for 16 shards has about 400 bytes, twice an event, so it is in checkpoint lines and not in each event. It is the shards' cursors with commas, which lets a reader of 0.5.0 continue.
A cursor that the archive never had is refused with the one to resume from. Turning that into a gap event was rejected: a cursor of another cluster would then order the deletion of stored events.

## Measured

Three brokers, the backup and two followers, one through the API and one with the command, ran on a shared, busy machine under `bench ledger --rate 30000 --accounts 100000` for 30 s.
Both followers had the same 1,450,002 events as a replay afterwards, shard by shard and in order. The `time_ms` of the API's checkpoints was at most 2.3 s old. That replay took 5.9 s and 4.7 CPU seconds.
The finale's rate was not run. `TestStreamHasEachEventOnce` cuts the stream at random bytes across gaps and restores, and passed 100 seeds.
