# Invented titles in the savings

A day's table kept its first 20,000 titles. Thirty accounts could fill it with invented ones, and a real title then got no row. The service has
no list of real titles: manifests are static files on a CDN, and logins need not list titles. The figures below are computed from the limits.

| Option | Outcome |
| --- | --- |
| Register titles with the ledger | Not built: it is exact, but adds a step to publishing whose omission loses data |
| Evict the smallest row for each new title | A real title arrives in sums of 5 s, so the next invented one would evict it |
| Evict the smallest eighth at once | A new title has the time of 2,500 further ones to grow. Alone it is weak: an account may claim 400 Mbit/s, so 30 can give 20,000 titles 6.5 GB each in a day |
| Let an account be the first to report 50 titles a day | Thirty accounts get 1,500 rows for each gateway process. Alone it fails against 400 accounts |
| The same quota for the whole cluster | First judged unnecessary, wrongly: with the quota in each of 200 gateway processes, two accounts fill the table |

We use the last three together. Each row that a gateway sends names its latest reporter, and all gateways try the brokers in one order, so one broker
applies the quota in memory and nothing more is stored. After a failed send, a gateway picks a broker at random, which has a quota of its own. One account on four
gateways got 200 rows before and gets 50 (`TestQuotaOfTitlesHoldsAcrossGateways`). A `titles` claim in logins stops invented titles altogether. Without it, 400 accounts can still push titles with fewer bytes than theirs into the
unattributed row. Totals are unaffected. The table is part of the replicated history, so eviction starts with ledger version 3.

The other tables whose keys viewers choose were read for the same fault. The gateway's pending reports had it, and share the fix. The merge of a day's
segments had it, and is now unbounded. The ring graph bounds payees for each payer, so nobody can displace another account's.
