# K18: a client stayed on a hung gateway for minutes

Known from a review by a model. Testers (models) showed its forms on real processes.

**After one late reply.** A late reply suppresses speculative dials for 77 to 307 s, since it shows congestion, and only a timely reply on a link older than 10 s lifted that. An idle client
got none, so a later hang of its gateway went unanswered. The balance read that probes a paused backlog now leaves within 3 s even without a backlog, and a timely answer lifts the
suppression at any age of the link. Allowing a second dial outright was rejected: in a congestion every client has late replies, and a dial costs dozens of requests.
The read is still omitted where TCP has measured a queue.

**After one late refusal.** The tester's script still failed 7 of 17 runs on a busy host, and none of 14 after this fix, on a less busy one. There the late reply was a refusal by the gateway that had just resumed. Its retry took the place of the probe,
and a reply during an outage lifts nothing. The probe now follows the end of such an outage. `TestLateRefusalDoesNotBlockALaterFailover` fails without that.

**Before the first login.** The speculative dial did not fetch the directory, so a client with a hung `Address` dialed that address again. It now fetches the directory if it has none.

**Behind nginx.** A balancer without health checks can pass the speculative dial to the hung host again. The client cannot tell that from an overloaded pool, so it still backs off.
One more dial at once, after a slow dial that was accepted, was tried. It left the hung host in the test of this case, but `TestCongestedLinkIsKept` and `TestLateRepliesSuppressSpeculativeDials` then failed with 3 dials in place of 2,
which is the load that prolongs a congestion. It would also only halve the affected clients behind two hosts, and help none behind a balancer that chooses by the client's address, so it was not kept.
Every balancer configuration in `deploy/` [checks its hosts](K18-hung-gateway-behind-nginx.md).

**A prompt handshake.** That attempt lacked evidence against congestion. A TLS handshake that completes within 0.9 s is such evidence, and behind a balancer that terminates TLS it completes although the chosen host hangs.
If neither link then has a frame for 8 s, the client now dials again after 1 to 4 s, at most twice. With the `nginx.conf` of 0.4.0, which has no checks, and one of two gateways paused, 6 of the 12 affected clients needed over 40 s before, and 2 after, in one run each.
A pool that is silent as a whole gets three dials from such a client in place of one. `TestCongestionEnds` passed behind nginx with a queue of 100 ms, where 95% were served after 97 s.
A balancer that passes TCP through stalls the handshake as a congestion does, and a browser shows no handshake, so both cases remain.

**Cost.** One small request after a late reply. A first login that takes over 2 s causes one fetch of the directory, of at most 0.9 s, before its speculative dial.

**Tests.** `TestOneLateReplyDoesNotBlockALaterFailover` and `TestFirstLoginLeavesAHungAddress`.
`TestClientLeavesAHungGatewayBehindATLSBalancer` and `TestHungPoolBehindATLSBalancerCausesFewDials` cover the prompt handshake.
`TestBalancerKeepsAClientOnItsHungGateway`, whose balancer now passes TCP through, is an expected failure for what remains.

**A regression of this fix.** The fetch of the directory before a speculative first login also ran in pages. Behind a balancer, the directory gave that balancer another name. The browser then queued the
second dial behind the stalled one, which is closed only for a dial to the same URL, and the login took over 20 s. `TestOtherHostsServeABrowser` failed 9 of 9 runs. Pages no longer make that fetch.
