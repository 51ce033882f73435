# K28: Below ledger version 3, a broker's certificate deposited without a token

**Found by** a review by a model. A tester, which is a model, then showed it on real processes.

**Symptom.** After an upgrade from 0.3.0 with one dead member, a connection with a broker's certificate deposited 900,000,000 under any operator's name.

**Cause.** Brokers of 0.3.0 send no admin token, so a shard below version 3 accepted every operation from such a connection. A dead member kept the version at 2.

**Fix.** The rolling upgrade from 0.3.0 is no longer supported, and the exception is gone. So is the other code that only this upgrade needed: the older form of
a request between brokers, and packed batches. Stored logs and snapshots of all versions are still read.

**Cost.** A cluster of 0.3.0 must stop fully, or upgrade to 0.4.0 first.

**Tests.** `TestBrokersDenyEveryOperationByDefault`, `TestDataOfEarlierReleasesOpensAfterAFullStop`, and `TestUndeclaredConnectionCannotDepositAtAnyVersion`, which fails without the fix.
The script `k28-deposit-without-token.sh` restarted the brokers in turn. It passes with a full stop in place of that, the third broker still dead,
and the default runtime directory, without which a shard waits for all of its replicas after a full stop.
