# K97: viewers stayed on a dead host for 6 to 8 minutes

Found by a tester (a model), with the loss of one of three hosts while the others throttled new connections.

**Cause.** The others dropped the single SYN of each speculative dial, and the back-off then grew to that of a completed handshake, up to 307 s. The dials took the name's addresses in turn, so
every third went to the dead host itself. `Close` restarted the back-off only without a link, and these clients counted as logged in.

**Fix.** A speculative dial tries the link's own host last. After a dial that no host has accepted, the delay has the ceiling of a client without a link, which is the same load.
`Close` with tokens restarts the speculative dials once, unless TCP has measured a queue on the link.

**Cost.** In a congestion, a silent link causes as many SYNs as a missing one.

**Tests.** `TestSpeculativeDialsSkipTheHostOfTheLink` and `TestCloseLeavesADeadHostDespiteTheBackoff`.
