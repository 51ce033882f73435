# K315: a native viewer allocated a relay for each address and TURN URL, and its pairs timed out

**Cause.** The transport always set pion's IP filter, with which pion gathers from every interface address separately. Its ICE agent then waits one round trip for a permission whenever a relay first sends to an address, and does nothing else meanwhile.

**Fix.** The filter is gone, and a connection uses one route to one server, which is checked once. With six addresses, three URLs and a round trip of 80 ms, 0.5.0 made 36 allocations for a pair, and five of six pairs did not connect in 20 s. A pair now has 2, and connects in 1.0 to 1.4 s. [The decision](../decisions/native-networks.md) has the options.

**Tests.** `TestEachConnectionHasOneIPv4Relay` and `TestProblemNamesWhyEachRouteHasFailed`.
