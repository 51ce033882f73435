# K132: a removed host answers for the broker that reuses its ID

**Found by** a tester (a model), who tried to break the fixes of K86 and K107. A dead broker was removed, its ID was added again on another host, and the dead host later booted. After a power loss and one
rolled-back disk, the shard served without an acknowledged deposit. 0.4.0 has the loss too.

**Cause.** A new key does not revoke the old certificate. Recovery took the removed host's reply for that of the new broker, and so missed the only other log with the entry. The fix of K86, which tries both
of a broker's addresses, made it likelier that the old host is asked.

**Fix.** `broker add` refuses an ID whose certificate is in the operator's directory but that is not listed, which also covers brokers that 0.4.0 has removed. The first attempt allowed the ID on the same host name.
The tester's case has one host name and two ports, and an unused ID costs nothing.

**Test.** `TestIDOfARemovedBrokerIsRefused`. Three scripts need the reuse: `removed-host-answers-for-reused-id.sh`, `readded-broker-keeps-old-certificate.sh` and `readd-new-address.sh`. After a refusal, their copies
run the same checks with an unused ID. All three exit with 0.
