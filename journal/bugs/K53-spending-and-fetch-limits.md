# K53: the spending limit and the seeder's download limit were exceeded

Found by a tester (a model), against the unchanged programs.

**Spending limit.** After a price cut, 25,000 were spent under a limit of 24,500. Requests were priced by the pair's newest chain, and paid from its oldest. They are now priced by the pair's
highest price, so the limit may leave less than one such token unspent. `TestSpendingLimitHoldsAfterAPriceCut` shows it.

**Premieres.** `seed` fetched 512 MiB of two titles that its login did not list. The list is not signed, and its path neither used the budget nor asked a gateway. A premiere now waits for the title's
ticket, and both paths charge the budget in `fetchRange`. Without a gateway it is tried again later. The cost is that a fresh seeder fetches at most 192 MiB of an opening, not 256.
`TestPremiereNeedsATicketForItsTitle` and `TestPremiereObeysTheBudget` show it.
