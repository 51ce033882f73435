# A join that can be repeated

The release of recovered chains by a gateway is replaced by [absolute indexes](absolute-indexes.md): the viewer that gets them releases them.

## Problem

In 0.3.0 a joiner sent `FindPeers` and `OpenForPeers`, and the gateway chose the payees. Both replies shared a frame. If that frame was lost, only that
gateway knew the payees, and three chains stayed in escrow for 25 hours. The open was also attached to "the last tracker request" by position, so it got
no reply after a `FindSeedRange`, and both ends computed the payees.

The ledger deduplicates an open by a digest and never stored a payee, only its shard. A repeat with other payees is therefore a `conflict`, and nobody can
rebuild the commitments that a release needs.

## Options

| Option | Verdict |
| --- | --- |
| The gateway releases the chains of a viewer that has left | Kept, but not enough: a gateway does not know that a written frame was lost, and may itself be gone |
| Send `Peers` before submitting the open | A packet for each join, and that frame can be lost too |
| The payer cancels a session's unseen chains | It cannot prove that it never showed them |
| The tracker or the shard's leader remembers the payees in memory | The loss of a zone takes a gateway and a broker together |
| Payees in each session row | 136 bytes more on 112, for every live session |
| **A replicated row for each join, reused once its session makes another request** | 160 bytes for about a minute, and about 100 bytes more in the log |

Only the first and the last were built. The digest of `op.OpenAssigned` covers the roots and not the payees or lengths, and a duplicate gets the stored payees, so the
client repeats a `Join` like any other request and needs no state for recovery. An attempt without payees also uses up the sequence. That fences a delayed copy,
and made the gateway's 10 s memory of each first open unnecessary.

## Who may use recovered chains

My first design let the viewer pay with them. But the first gateway may already have released them, and the payee would then see a replay. Releasing on every
duplicate is wrong too: a late attempt of the abandoned gateway is the duplicate, and would release chains in use. So the row names the payer's connection. A gateway
releases only what its own connection opened, and a viewer pays only with what its current connection opened. Recovery thus costs one more round trip.

A viewer that crashes after the gateway has written the reply still strands its chains, as after any other open.

## Tests

`TestJoinWhoseReplyAndGatewayAreLostStrandsNoEscrow` drops the reply, kills the gateway and restarts every broker. On 0.3.0 the escrow was still held when the test timed out after 190 s.
The history checker now repeats each join through random gateways, and after an acknowledgement with another handle.

## What the message does not hold

The announcement stays a message of its own in the same frame. A request is repeated unchanged, and would overwrite a newer announcement.

The offers follow in one further frame, which costs 0.003 frames per viewer-second on `finale.json`. An offer holds the ticket, which the same exchange issues, and a
browser must supply the first frame when it creates the WebSocket, before any STUN reply. Offers inside the join were therefore not built.

## Tickets in batches

A ticket's reply waits for the ledger's anyway, so up to 8 share a signature through a Merkle tree, signed when any of their viewers gets other output.
`BenchmarkSignTickets`, on a loaded host, took 41 µs for one ticket, 44 µs for 4 and 54 µs for 8. At 0.004 tickets per viewer-second, full batches would save 0.14 cores per million
viewers; that is a projection, and the mean batch was not measured. A ticket grows by up to 96 bytes, and peers of 0.3.0 cannot verify it, so the TLS transport got a new bit.
