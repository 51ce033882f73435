# K317: an IPv6-only native viewer got a relay that IPv4 peers could not reach

**Cause.** pion asks for a relay in the family of its socket to the server. A relay cannot send to the other family, so neither end's relay could reach the other's.

**Fix.** A native viewer asks for an IPv4 relay, as browsers do, and for IPv6 only after the error 440. It was checked against coturn over UDP and TCP. pion's own TURN server needs `StrictAddressFamily` for this, since by default it answers in the family of its listener.

**Test.** The IPv6 cases of `TestEachConnectionHasOneIPv4Relay`.
