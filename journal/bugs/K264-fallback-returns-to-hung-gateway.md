# K264: a native client's second dial returned to the hung gateway

**Found by** a developer, which is a model, who traced one failure of `TestOtherHostsServeWhatOneCannot` on a busy host: a login had not completed after 60 s.

**Cause.** A dial tries a second host if the first has not accepted within 150 ms. For a speculative dial, that second host could be the hung one, whose kernel accepts at once. The dial then stalled too, which
the client takes for an overload, so it waited minutes. A round trip above 150 ms to the working host is enough. Before the first login, the hung host was not known at all. With several names, a logged-in client had the same fault.

**Fix.** A speculative dial knows the host of the stalled handshake. It uses a connection to the failing host only if the other host has not accepted within its 0.9 s.
Leaving the failing host out altogether would strand a client whose link is merely broken while the only other host is dead.

**Cost.** Such a client returns to its own host up to 0.75 s later.

**Measured.** Real gateways, one of two paused, and 300 ms added to each TCP handshake with the other, one run each: none of 12 logins completed within 60 s before, and all within 2.6 s after.
The failure that led here has no trace, so it may also have been a dial that exceeded its 0.9 s, after which a client still backs off.

**Tests.** `TestSpeculativeDialPrefersADistantHostToTheHungOne`, and `TestSpeculativeDialReturnsToTheHostOfTheLinkIfTheOtherIsSilent` for what must stay.
