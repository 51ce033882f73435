# K166: One entry with a wrong date made a correct broker refuse new admin tokens

**Found by** a tester, which is a model, who examined the fix of [K66](K66-wrong-clocks.md). No release had it.

**Symptom.** A broker whose clock was two days ahead dated an entry and stopped. The only other one had the correct time, but answered `status` and `broker override` with `login_expired`.

**Cause.** Without an agreed time, tokens are checked by no time before the last entry, and an unconfirmed clock had dated that entry.

**Fix.** That of [K165](K165-unconfirmed-clock-expires-promo.md): such a clock no longer moves the date.

**What remains.** If all clocks had agreed on the wrong date, a lone broker with the correct time still refuses tokens that expire before that date. Its state equals that of a broker
whose clock is behind, which must refuse them.

**Tests.** `TestUnconfirmedClockDatesNoEntryForwards`. `TestLoneBrokerChecksTokensByItsCorrectClockAfterAnAgreedWrongDate` is expected to fail.

**Since 0.6.0** this is a stated limit of [the fault model](../../docs/promises.md#clocks), because it needs a majority of wrong clocks.
`TestLoneBrokerChecksTokensByTheLastEntryOnlyUntilItsClockIsConfirmed` replaces the expected failure, and checks the bound: the broker uses the last entry's date and no later one, until one other broker confirms its clock.
