# K298: a native pair waited for its timeout if the other end closed before the channel opened

**Found by** CI, in which `TestInvalidInputIsRefused` of `peer/webrtc` once waited for its whole minute. The code was that of 0.5.0.

**Cause.** pion closes a connection when the other end ends DTLS, and then reports the state `closed`, not `failed`. The transport watched only for `failed`,
so the attempt, and its slot, lasted until the caller's timeout.

**Fix.** The state `closed` also ends a connection whose channel has not opened. An open channel is left alone, so that its last messages are still read.

**Test.** Twelve processes ran that test under the race detector on four cores. Before the fix, five of them hung within 150 runs. After it, all passed 300 runs.
