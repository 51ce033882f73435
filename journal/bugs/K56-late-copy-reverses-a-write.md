# K56: A late copy of an admin write reversed a later one

**Found by** three testers, which are models, on real processes.

**Symptom.** After a partition of 1.7 s or a paused broker, an acknowledged freeze was undone by an earlier unfreeze, and the viewer spent 5,000,000 on its bill.
A late bill amount stored an erased name again or entered the next period, and a late erasure removed later data.

**Cause.** The caller and the broker both repeat a write whose outcome is unknown, and the first attempt may survive in a socket buffer. Only writes with a reference
were deduplicated. Repeating the others is harmless only if no write came between.

**Fix.** From ledger version 4, a shard stores the outcome of a freeze, bill amount or erasure under its write ID, and executes no second copy.

| Option for a caller without `Chunkpay-Call-Id` | Verdict |
| --- | --- |
| A deadline, or the leader's term, in each request | The copy can be 2 s late, and the leader need not change |
| Require the header | Safe, but it breaks every caller that omits it, which 0.4.0 allows |
| Derive the ID from the content | The second of two equal freezes would be dropped |
| **The content, and the shard's entry count at the start of the attempt** | An equal write that was applied after that count is a repeat, or may be ordered as one |

The broker reads the count, and then checks that the caller is still connected. A caller that has closed the connection before its repeat is thus covered,
unless the network delivers the request but delays the close for longer than that read. Only the header excludes that case, so [K140](K140-late-write-without-a-call-id.md) replaced this design by requiring it.

The first design kept the count of a group's latest item. A late item of an old call could then make a new call look like a repeat, so it keeps that of the first.

Changes of settings and brokers are not ledger operations of their own. With a call ID, the broker reads their stored outcome first, and stores it afterwards.
That stops a request that waited in a paused broker. It is not atomic: a broker that is paused between that read and a change of a member still makes the change.
[K195](K195-late-override.md) covers overrides and the removal of a gateway host.

**Cost.** A write without the header takes one more round of the ledger, and a change of the cluster up to two. A group of up to 256 such writes takes 56 bytes in each shard that it concerns, for at least a day.

**Tests.** `TestLateCopyOfAWriteChangesNothing`, `TestRequestThatWaitedInAPausedBrokerUndoesNoLaterWrite` and
`TestLateCopyOfAChangeOfTheClusterChangesNothing`. The history checker now sends a late copy of each kind of billing's writes, and has two planted bugs for it.
