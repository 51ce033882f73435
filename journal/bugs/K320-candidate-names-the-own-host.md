# K320: a peer could direct a native viewer's ICE checks at its loopback services

**Cause.** The filter of remote candidates refused loopback addresses, but not `0.0.0.0`, which Linux also delivers to the sender's own host. It passed broadcast and multicast addresses too.

**Fix.** A remote candidate must name one host, in browsers as well.

**Test.** `TestRemoteCandidateMustNameOneHost`.
