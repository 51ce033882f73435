# K68: A cluster or a spare ran the rules of 0.3.0 while a member was absent

**Found by** two testers, which are models, on real processes.

**Symptom.** A new cluster with one broker not yet started stayed at ledger version 2, where a correction and a chargeback take one deposit twice.
A spare that restarted while a member was down ignored `Chunkpay-Call-Id`.

**Cause.** A broker assumed version 2 until every member had answered it, or until one of its own shards proved a higher version. Below version 3 it
removed the write ID from each request. Adding version 4 to that code would have removed the IDs during every upgrade from 0.4.0.

**Fix.** The lowest version is now 3, because no older broker may share a cluster with this release, so the write ID is always sent. Brokers tell each other
the version that they know all members to support. A shard that has no entry starts at the latest version. That needs no setting from `init`, which
0.4.0 would have refused as unknown: every leader adds a tick each second, so only a new cluster has an empty shard.

**Cost.** A new cluster cannot mix brokers of 0.4.0 and 0.5.0.

**Tests.** `TestOnlyANewShardGetsTheLatestVersionWhileAMemberIsAbsent`. The script `spare-ignores-call-id.sh` passes. `new-cluster-stays-at-version-2.sh`
waited for version 3, and passes with that number changed to 4.
