# K120: a drain through a cut-off broker undoes a change of zone

**Found by** a tester (a model), on 0.4.0. `broker drain` read the member from a cut-off broker, and wrote its old zone back through another.

**Cause and fix** are those of [K86](K86-membership-from-a-stale-list.md): the command now takes the member from a view that includes the leader of shard 0.

**Test.** `TestCommandsDoNotTrustAnIsolatedBroker`. The tester's `drain-through-stale-broker-resets-zone.sh` exits with 0.
