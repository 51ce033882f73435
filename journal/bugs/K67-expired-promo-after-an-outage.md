# K67: Expired promo funded new chains after an outage

**Found by** a tester, which is a model, on real processes.

**Symptom.** A gift expired while all brokers were down. In the first second after their start, the viewer's retried opens paid out 980,000 of its 1,000,000.

**Cause.** An open never looked at the date. The expiry is an operation of its own, which the leader adds only with a tick and an agreed clock.

**Fix.** From ledger version 4, an open leaves out the promo that is past its date at the entry's time, and its chain gets the tag of [K58](K58-chargeback-amounts.md), so that the expiry still takes the whole gift.
Adding the expiry to every entry was rejected: it cannot be undone, so it must wait for the clocks, and its limit of 16,384 deposits a second protects payments. Leaving the promo out is reversible.

**Cost.** An open by an account with an expiring deposit walks its list of lots. An unconfirmed clock that is ahead can withhold a gift until it is corrected.

**Test.** `TestPromoFundsNoChainAfterItsDateEvenBeforeItIsTaken`.
