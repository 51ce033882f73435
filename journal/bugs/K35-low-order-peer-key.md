# K35: one message from any account crashes a peer

**Found by** a tester (a model), who sent four `watch` processes a `SealedOffer` whose `Sender` was 32 zero bytes. All four died with a panic. The sender needed no funds and no chain.

**Cause.** `DeriveSharedKey` gave the remote key to `box.Precompute`, which panics if X25519 rejects the key as a point of low order. Both callers had a key that a stranger
chooses: the sender of a relayed offer, and the key in the ticket of an introduced uploader.

**Fix.** `DeriveSharedKey` runs X25519 itself first, and returns its error. The receiver then answers as it does for any envelope that does not open, and a downloader gives up
the introduction. The other calls of cryptography on remote input are `ed25519.Verify`, which panics only for a key of the wrong length; each has a fixed-size key or checks the length.

**Not chosen.** Refusing tickets for such keys at the gateway would miss `Sender`, which needs no ticket. A `recover` would continue with half-changed state under the peer's mutex.

**Cost.** One more scalar multiplication at each end of a relayed offer. It was not measured.

**Tests.** `TestNeighbours/LowOrderSenderKeyIsRefused` in `test/playback` sends such offers to a live peer, and panics without the fix. `TestDeriveSharedKeyRefusesLowOrderPoints` covers
the non-canonical encodings. The tester's script, `sealed-offer-crashes-peer.sh`, now ends with all four viewers playing.
