# K30: frozen accounts got tickets

A review by a model found both forms, and a tester, which is a model, reproduced the first on 0.4.0.

## A gateway that starts while a shard has no leader

After 3 s without the shard's list of frozen accounts, it gave every account of that shard a ticket for 2 minutes, frozen or not. That was deliberate, to keep pairing during the outage, and it broke the promise that a frozen account gets no ticket.

It now answers `unavailable` until the list arrives, and clients repeat the request. The cost is that those viewers form no new pair through that gateway for the rest of the outage. They could not open chains in it anyway, but could have uploaded.
A gateway that had the list before the outage is not affected. `TestStartingGatewayDefersTicketsUntilItKnowsTheFrozenAccounts` expected the short ticket and now expects the refusal. The tester's script passes.

## More than 240,000 frozen accounts in a shard

A shard's list had 64 pages of at most 4,000 accounts, and the leader omitted the rest. A page may now have up to 1,023 continuations.
They precede the page, and the gateway applies all of them when the page arrives, so no account is briefly missing while it moves from one part to another. A gateway of 0.4.0 stores them under numbers that it never reads, and so keeps its old limit.
`TestPageOfFrozenAccountsMayExceedOneMessage` fails without the fix. This form was not run on the real programs.
