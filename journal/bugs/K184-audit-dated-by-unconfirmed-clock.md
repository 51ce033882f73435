# K184: an audit dated the ledger by an unconfirmed clock

**Found by** a tester (a model). One broker was down, and another had restarted with a clock two days ahead. After one audit, the correct broker refused valid admin tokens, and later redemptions were dated two days ahead.

**Cause.** The audit builds its checkpoint entry outside the pipeline, and so missed the rule of [K165](K165-unconfirmed-clock-expires-promo.md).

**Fix.** The rule is in `shardstate`, and the audit uses it. The spans of statements and of `savings` had the same mistake, and use it too. An override and a restore keep the local clock, which is then the only one.
The first entry of a new shard has no earlier date to keep to.

**Test.** `TestAuditDatesNoEntryByAnUnconfirmedClock` failed in 3 of 3 runs without the fix. The tester's `audit-dates-ledger-by-wrong-clock.sh` exits with 0.
The same tester then found empty statements from such a broker; `unconfirmed-clock-empties-statement.sh` exits with 0.
A second tester (a model) got them from a broker without any replica, which now refuses a viewer's statement as it does an account's read ([K66](K66-wrong-clocks.md)).
