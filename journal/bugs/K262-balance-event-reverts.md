# K262: the event `balance` returned to the cash from before a resumed spend

A tester, which is a model, found it in Chromium.

**How it showed.** A tab closed while its spend was in transit. The next page completed the spend and emitted the lower cash, and a second later the earlier cash again. The ledger was right.

**Cause.** The spend of another wallet is resumed on a client of its own. Each tick emitted the last balance of the page's main client, which had not seen that reply.

**Fix.** After any spend, the ticks emit no balance until the main client has read a new one. They repeat that read if it fails.

**Cost.** One read of the balance for each spend.

**Test.** "the event balance keeps the charge of a payment that a closed tab left" in `web/test/wallet.test.js` saw the earlier cash return without the fix.
