# K232: two wrong clocks of four dated the ledger if they started first

**Found by** a tester (a model), on real processes.

**Symptom.** Brokers 1 and 2 were 10 days ahead, and all four started in order. Valid promo was skipped, the price of one hour bought 241, and a gift was refused as expired. `status` did not name the cause.

**Cause.** The third broker adopted the time of two of the three clocks that answered. After the fourth had started, no poll had a majority, so every broker kept its last agreement.

**Fix.** A time that no majority of all members has shared holds only while no clock that answers differs. Otherwise the broker drops it, and answers `unavailable` where it needs the date.
`status` is critical while such a broker leads a shard. To require a majority of all members from the start was rejected: two remaining brokers of four could then take no deposit after a restart.
So clocks that are all wrong, among the brokers that run, still date the ledger, as they do in a complete cluster.

**Cost.** After a restart of all brokers, one wrong clock stops deposits and purchases if the correct ones are no majority of the members.

**Tests.** `TestTimeWithoutAMajorityOfTheMembersHoldsOnlyWhileNoClockDiffers` failed before the fix, and `TestJudgementUsesEveryAnswer` has the status. The tester's script expects answers during the tie, in which no program can know the date.
A copy keeps its checks, also requires that `status` fails, and corrects the clocks after the requests have been repeated for 20 s.
