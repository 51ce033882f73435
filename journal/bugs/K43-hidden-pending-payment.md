# K43: the page hid an interrupted payment, and charged it at a later visit

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** A tab closed during an outage with a pending purchase. The next page showed no message and enabled its buttons, and the page after
that was charged with no click.

**Cause.** Only the wallet that a page adopted had its spend reported and repeated. Any other had one silent attempt.

**Fix.** The drainer of [K41](K41-page-abandoned-wallets.md) reads every free wallet before it needs the network, and gives each pending spend a
`Spender`, as the connection's own has. So the spend is reported as `pending` at once, blocks `spend`, answers `resumeSpend`, and is repeated until it
has an outcome. No attempt starts while no title could report it, and a `Seeder` never makes one.

A `Seeder` also leaves such a wallet free for one pass, and after each attempt on its tokens, so that a title can take it.

**Cost.** A pending spend of a closed tab is completed on a second connection.

**Tests.** "a payment that a closed tab left ..." in `web/test/wallet.test.js`.
