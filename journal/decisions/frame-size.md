# Making a frame fit one segment

Its choice for redemptions is replaced by [One segment for each frame](one-segment.md).

## Problem

Packets set the number of gateway hosts, and a tenth of them were the further segments of large frames. An offer carried a whole SDP, which is
715 bytes from Chromium with two candidates, and a redemption took 168 bytes. A busy uploader's periodic frame had 14 or more redemptions.

## Session descriptions

Only the ICE credentials, the fingerprint, the DTLS role and the candidates vary. They take 102 bytes, so a join with three offers fits one segment.
The receiver builds the SDP, so a remote peer can no longer put lines of its own in it. Chromium 87 and 156, Firefox and pion accept the rebuilt text.

Peers of 0.3.0 cannot read the new payload. Sending them full SDP would have kept both formats, and the injection, only for old programs. So the format has its
own transport bit, and each release pairs within itself until its viewers have updated.

## Redemptions

A temporary build logged each frame's size and its redemptions, in `bench finale.json --scale 0.003` with the real-network flags and the short descriptions. A viewer sent 0.23
redemptions a second. Of those, 55% repeated a chain that had been redeemed before, and 15% added no token. The table applies each encoding's sizes to that one trace.

| Encoding | Bytes for each redemption | Bytes per viewer-second | Further segments per viewer-second | Frames of one segment |
| --- | --- | --- | --- | --- |
| `Redeem` | 168 | 57.8 | 0.0227 | 80.5% |
| **Omit the terms of the previous redemption, and a token that equals the anchor** | 129, or 95 | 47.5 | 0.0157 | 83.5% |
| Also omit the anchor's token, which the broker can hash from the new one | 97, or 95 | 41.2 | 0.0115 | 86.1% |
| The second row, and the gateway remembers each connection's chains | 37, or 3, when repeated | 35.8 | 0.0078 | 89.3% |

The second row was built, as `PackedRedeem`, with one more byte than the table assumes. The others were only computed:

- Without the anchor's token, a broker must hash before it can check the tag, so a forged redemption would cost it up to a chain's length in hashes.
- Remembering chains saves another 0.008 packets, about 6% of all. It needs 133 bytes for each open chain, over 1 KB for each viewer, and the gateway would have to
  decode every redemption and every reply, which it now copies. The brokers' links would carry the full size again.

The guess beforehand was that most frames were too large. Four in five already fit, and the rest belong to the busy uploaders, whom no encoding brings down to one segment.

Gateways used to pack requests for brokers under a backlog, with the same saving. They no longer do, since the client's packing reaches the broker.
