# K29: a gateway's keys could fill a broker's memory

A review by a model found it. It was not reproduced on the real programs.

Each connection to a tracker could add a million members, and one member in the last slot took 8 MB. Nothing limited the connections.
A tracker now holds at most 4 million members and 33 million slots, and ignores further ones, whose viewers play from the origin. `TestGatewaysCannotAddMembersWithoutLimit` covers both limits.
The memory at those limits was not measured.

## What remains

Whoever has a gateway's keys can still spend any account's credit, which a tester, which is a model, reproduced on 0.4.0. Brokers take the account of a request from the gateway.
If brokers verified the login token, the keys alone would no longer suffice, and a compromised host could act only as the viewers that it attracts. Since the keys include the public certificate and let a host join the pool, that can be any active viewer,
so it would protect only idle accounts, for a change of the brokers' protocol and a token in each request. It was not built. A fix needs viewers that sign their requests with keys that the issuer certifies, which changes the protocol and every issuer.
`TestGatewayCannotSpendWithoutALogin` shows it, and is expected to fail.
