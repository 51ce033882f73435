# K23: a rolling restart fails requests when the processor is short

**Found by** `TestAuthorityRotationRefusesALeakedCertificate`, which failed 2 of 59 runs on saturated cores, after stalls of 450 ms.

**Cause.** A leader that gets no processor time for 400 ms looks dead. Its followers elect another, and the gateway ends the requests that it had sent with `unknown`. WebSocket clients repeat them, but an HTTP caller sees 504.
With the leader paused, an open ended that way after 366 ms.

**Open; no fix has been tried.** The gateway could repeat an HTTP request itself within its deadline. But a repeated final redemption answers `already_final`, which a caller that has not retried could take for a loss, so that needs a design.

**Test.** `TestRequestSurvivesALeaderThatIsStarvedBeforeItsHandover` is expected to fail.
