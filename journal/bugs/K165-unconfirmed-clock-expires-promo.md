# K165: A leader with an unconfirmed clock took valid promo for expired

**Found by** a tester, which is a model, on real processes. No release had it.

**Symptom.** After a restart with a clock that was two days ahead, an account whose promo expired the next day paid in cash, or got `insufficient_funds`.

**Cause.** Promo that is past its date funds no chain, and that date was compared with the time of the entry, whether or not it was agreed.

**Fix.** An unconfirmed clock moves a shard's date by at most a minute for each entry, and otherwise keeps the last entry's. That also ends the late dates of earnings that
[K66](K66-wrong-clocks.md) had left. The clock may be right, though, so an open answers `unavailable` if its account has promo that is past its date by that clock.

**Cost.** After an outage of more than a minute, the entries before the confirmation, normally those of less than a second, have the date of the outage's start. While the running brokers disagree, the date stands still.

**Tests.** `TestUnconfirmedClockDecidesNoExpiryOfPromo` and `TestUnconfirmedClockDatesNoEntryForwards`.
