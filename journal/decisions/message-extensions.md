# Room for new fields in messages

## Problem

The decoders of 0.5.0 refuse trailing bytes, so earlier releases put new facts into other fields: a payment into a signature, and a reputation into `transports`.
The credited index needed a longer reply, and later work needs many more fields. A viewer of 0.5.0 must still log in, redeem and purchase, and nodes of both releases run together in an upgrade.
A gateway forwards ledger messages undecoded, so the broker that writes a reply does not know which viewer reads it.

## Options

These were compared by reasoning. Only the last was built.

| Option | Consequence |
| --- | --- |
| An optional suffix that the request asks for | A broker of 0.5.0 refuses the longer request, so every new field needs a fallback in the client |
| A new type for each changed message | The same, and the old types stay for ever |
| Version 2 in `Hello`, and a gateway that encodes replies again for version 1 | The gateway must decode every reply. A gateway of 0.5.0 closes the connection, so a page that is released early, or a gateway that is rolled back, stops all payments |
| **A flag in the type byte, and an extension whose size ends the message** | Any hop removes it without decoding. `RawMessage.Body` hides it, so no existing decoder changed. It costs 2 bytes in a message that has one |

Fields are appended in order and have no tags, since one project defines them all.

A viewer opts in with a message of its own, `AcceptExtensions`, which a gateway of 0.5.0 refuses harmlessly. So the client has no fallback, and programs that speak the documented protocol get the bytes that they know.
It costs 7 bytes in the first frame. A router opts in with a flag of its hello.

The first version treated an extension that does not fit as a broken frame, which closed connections that had only sent an unknown type. Such a message now has an undefined type, and every accessor is safe on any bytes.

## Limits

Nodes of 0.5.0 refuse a request that has an extension, and nothing removes one on the way to them. No request has one yet. Viewers are upgraded last, so this matters only if a gateway adds one itself.

## Tests

`protocol/testdata/messages-0.5.0.txt` has every message as 0.5.0 encoded it. In `TestRollingUpgradeFromTheReleaseFailsNoRequest`, the binary of 0.5.0 redeems a wallet and spends on the upgraded cluster.
