# K66: Wrong clocks expired promo early, accepted expired tokens, misdated writes and stranded a leader

**Found by** two testers, which are models, by shifting the clocks of real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Two wrong clocks of five expired 56 of 200 gifts a day early | The majority was that of the brokers that had answered one poll | Only a majority of all members replaces an agreed time. Expiry needs that majority also on a broker that has just started |
| A restarted broker, 100 days behind, accepted an expired admin token, and dated a chargeback so that statements omitted it | Without an agreement it used its own clock, and only deposits and purchases waited for one | Corrections, chargebacks, invoices and erasures wait too. Until then, tokens and entries get no time before the last entry |
| A leader whose clock left the validity of the certificates refused every new connection, and its windows ran out | TLS used the local clock, and the poll that would have corrected it needs a new connection | Certificates are checked by the agreed time, which survives a jump |

A leader whose clock stays unconfirmed for 5 s is degraded, so that a broker with a confirmed one takes its shards. It is not failed: if no clock is confirmed, it keeps them.
Clamping every entry to the last one's time was rejected, because one jump forwards would then be permanent.

[K165](K165-unconfirmed-clock-expires-promo.md) ended the late dates of a clock that is ahead. A broker without any replica has no last entry, and still served accounts to an expired token. It now waits up to 3 s
for an agreed time or an entry, and otherwise answers `unavailable`. The routes that an operator may call do not wait, since they repair a cluster that has neither.

**Cost.** More of billing's writes answer `unavailable` in the second after a broker's start. Promo does not expire while half of the members are unreachable, although it funds no new chain.

**Tests.** `TestBrokerWithoutReplicaOrAgreedTimeServesNoAccountToAnExpiredToken`, `TestMinorityOfTheMembersNeitherReplacesNorConfirmsTheTime`, `TestUnconfirmedClockDatesNoBillingAndNoEntryBackwards` and `TestCertificatesAreCheckedByTheGivenClock`.
