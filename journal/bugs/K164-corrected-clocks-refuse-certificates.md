# K164: Brokers refused each other's certificates after their clocks were corrected

**Found by** a tester, which is a model, who examined the fix of [K66](K66-wrong-clocks.md). No release had it.

**Symptom.** All clocks were a week behind, and were corrected during a network outage. No broker connected to another afterwards, and every shard stayed down until a restart.

**Cause.** Certificates were checked by the last agreed time, which survives a jump. Only a poll replaces that time, and the poll needs a handshake.

**Fix.** After a jump, a broker cannot tell which of the two times is correct. A certificate that fails its verification by one makes the following handshakes use the other.
That also holds while the time is agreed: a first fix used only that time then, and a broker with a correct clock stayed cut off once it had adopted the wrong time of the others.

**Cost.** Each side can lose one handshake. A broker accepts a certificate that is valid only by its local clock, as release 0.4.0 always did.

**Test.** `TestNodesConnectIfEitherOfTheirClocksIsCorrect`.
