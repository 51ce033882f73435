# K41: nothing redeemed the wallets of other titles or of the seeder

Found by a tester (a model), against the unchanged programs.

**How it showed.** `watch` ended during an outage and said that its tokens stay for the next run. The next run played another title, and 1,890
micro-credits expired unreported. The wallets of a `mobile` seeder's slots had the same fate.

**Cause.** Tokens belong to an account, but wallets to a title or a slot, and only that title or slot opened its wallet again.

**Fix.** `watch`, `seed` and `mobile` run a `WalletCollector`. At the start and every 30 s it reads the account's wallets, and passes each one that holds tokens
and has no lock to `Client.AdoptWallet`. That saves the claims in the client's own wallet, and then removes them from the other. A crash between the two
saves leaves a duplicate, which the ledger credits once.

The first design opened a client on each wallet and flushed it. That needs a connection for each wallet, and holds the lock for a whole outage, so a `watch` of
that title could not start. Adoption holds the lock for two saves, and `Connect` waits up to 2 s for it. Adoption also leaves a pending spend alone: resuming or deleting
that of `chunkpay spend` would make its rerun pay twice. Emptied wallets are not deleted, because removing a lock file races with its next user.

**Cost.** One read of each wallet file every 30 s. `seed` opens one more connection once it finds such tokens. A second `watch` of a running title fails after 2 s, not at once.

**Tests.** `TestEveryAcceptedTokenIsCreditedOrReported` mixes earning, outages, kills, titles, seals and old copies on 8 seeds.
`TestAdoptionMovesTokensAndLeavesTheSpend` covers a failed save and the spend.
