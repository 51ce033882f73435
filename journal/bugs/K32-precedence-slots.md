# K32: an account that shared a precedence slot was not charged

A review by a model found it. It was not reproduced on the real programs.

A gateway lets 6 urgent requests a minute of each account pass its queue. It counted them in 4,096 slots, and an account whose slot held another's debt was not counted at all.

Each account now has a bucket of its own, which is dropped when it is full again. The memory follows the accounts that have passed the queue in the last minute. `TestEveryAccountOfACrowdIsCharged` fails without the fix.

## What remains

A flood from thousands of addresses still fails new logins. Before a login, such a flood looks like a flash crowd, so no fix is known.
Preferring connections that have sent a ClientHello would pass the test below, whose flood is silent, but a flood can replay one at no cost. Only the token tells a viewer apart, and it follows the handshake that the flood exhausts.
`TestFloodFromThousandsOfAddressesFailsNoLogin` shows it, and is expected to fail.
