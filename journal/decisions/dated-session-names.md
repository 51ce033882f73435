# A time in the name of a client's session

## Problem

The first open of a client-named session starts it, so a shard must remember ended names to refuse a late copy. Its table is finite, and a copy that outlasted it opened chains again ([K2](../bugs/K2-late-first-open.md)).

## Design

The upper half of an even session number is a time, and the shard refuses a first open that is not later than every name that it has forgotten. Releases up to 0.5.0 chose odd numbers, which count as time 0.
So no message or log entry changes, and brokers of 0.5.0 accept the new names. The random part shrinks from 63 to 31 bits. Only the devices of one account with one token can collide, and they get `conflict` and a new session.

| Option for the limit | Consequence |
| --- | --- |
| The time of each name in its row | A new row format, and a scan at each rotation |
| The latest time among the stored names | Version 4 accepted any even number, so one prepared name would block all viewers for ever |
| **The latest admitted time, noted at each rotation** | Three numbers for a shard. The limit is about 30 minutes later than necessary, because a name is stored only when its session ends |

The client takes the time from the `iat` of its login token, so a wrong device clock costs nothing. It finds that claim without a JSON decoder, since a wrong value costs only a round trip.
A token that is older than the table's last two rotations also costs one. A rotation takes a day or 262,144 ended sessions.

## A counterexample

The first design simply refused a time more than 2 minutes ahead. A copy of that request would then succeed a few minutes later, after the client had moved on. So such a name is stored too, without raising the limit.
Once it is forgotten, a copy can still succeed. No finite table prevents that: a limit that covered the name would let one viewer block all others. It needs a clock that is wrong by over 2 minutes, and a copy that outlasts the retention.
The chains are funded and return at the seal, and the manual states this.
