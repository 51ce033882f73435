# K85: one full disk and one reboot stop a shard for good

**Found by** a tester (a model). One follower had 200 MiB free, and the other rebooted. All three brokers answered and two disks were good, but no deposit succeeded until the leader was
restarted. A hung disk did the same.

**Cause.** A rebooted replica recovers either when a leader commits an entry without it, or when all others answer and none leads. The full follower dropped appends but answered
heartbeats. So the leader passed its quorum check and never stepped down, and it could not commit the entry either.

**Fix.** A leader steps down when that entry has been uncommitted for 2 s, every replica is alive, and a majority of the voters have usable disks. The rebooted replica then recovers
from the replies, and an election follows. The safety argument of recovery is unchanged, since a leader may step down at any time. The Raft library has no call for it, so the leader
runs Raft's clock through two quorum checks. That needs no new term, and so no write to a disk that may hang.

**Not chosen.** Ignoring the heartbeats of a full follower also ends balance reads, which need no disk. Stepping down after any slow commit would move the leadership under load.
Without the last two conditions, a leader that no successor could improve on would step down every 2 s.

**Tests.** `TestRebootBesideFailedDisksStopsNoGroup` ends simulated runs with full or hung followers and a reboot, on 3 and 5 replicas. It fails at seed 1 without the fix, and passed
200 seeds with it. `full-disk-and-reboot.sh` exits with 0. That `status` was green meanwhile belongs to K87.
