# Recovery from a disk that may be old

## Problem

Raft assumes that a disk never forgets. Cut off C, copy B's disk, commit through A and B, stop both, restore B's copy,
heal C: B and C now elect a leader without the acknowledged entries. With recovery disabled, the simulation finds such a
divergence within its first few seeds.

## The rule

`docs/replication.md` states it. The starting design had only been modelled without membership changes and cold starts.
These points came up when it met the real library; unless a seed is named, they come from reasoning, not from a failure.

- **The marker needs no nonce in the log.** Any entry that the leader appends after the request proves the same, so it
  is an empty entry, and the nonce is only echoed in the reply.
- **A heartbeat commits without comparing entries.** The leader's match index survives the follower's rollback, so its
  next heartbeat panics the follower, or worse, commits an old divergent tail. Having the leader check the match index when
  it answers fails, because an acknowledgement from the previous process may still be in flight. Chosen: the follower
  ignores a commit index above what this process has acknowledged in this term.
- **Loss is detected exactly, with no timeout.** A heartbeat's commit index is at most the match index, so rejecting an
  append at or below it proves that acknowledged entries are gone. A replica that is merely behind keeps its ID.
- **Seed 81: the rejection loop multiplies.** The leader answers each rejection of a rolled-back follower with the same
  append, and each new proposal starts another such loop; the run passed 500,000 events in 3 simulated seconds. The first
  simulation run never finished because of it. The follower now ignores that leader, which also makes a leader that needs it
  for a quorum step down.
- **A floor can become unreachable.** It may be an uncommitted tail on a replica that is wiped next. A leaderless replica
  therefore repeats the all-replica round and may lower its floor, which is as safe as another restart.
- **A learner can be the only witness of its promotion,** so cold starts wait for learners too. Its log must not set
  the floor, though, because it cannot campaign. Leaders hold proposals back during a membership change (one round trip),
  so whoever stores a later client entry also knows that the change committed.
- **Vote requests wait for the sync.** With asynchronous storage the library sends them first. A candidate that crashes
  could then reuse the term with a shorter log and count delayed votes.
- **Membership travels by gossip as well as by log,** so a rolled-back or removed replica learns that it is obsolete.
  Leaders and candidates must not adopt it that way: they would count old acknowledgements towards the new quorum.
- **An empty learner is created only by the process that the leader named,** by boot nonce. Otherwise a wiped node would
  recreate a replica that had already voted.
- **Seed 9861: an old report removed a healthy replica.** A rolled-back replica reported its loss, was then repaired by a
  snapshot from a new leader, and was removed anyway. A second disk fault in the two-voter window stopped the group, with no
  data lost. The first fix, requiring 400 ms of silence, failed on seed 6031598: the repaired replica lost power, and then a
  report from its previous process arrived. Reports now echo the leader's last report, which dates them on the leader's own
  clock, and only one written after the replica's last response counts.

## The runtime record

Without it, any restart of a majority waits for every replica.

| Record | Verdict |
| --- | --- |
| Term, vote and last position of each group | Rejected: the last position is not monotonic. A new leader can replace (3, 10) with (2, 8), and then the old disk looks newer. |
| One batch counter per node | Rejected: after a rollback the counter is reused, so a copy from the abandoned history can match. |
| Counter and a random lineage that changes at each unverified start | Chosen. One 24-byte write per sync. |

The disk can be one batch ahead of the record after a kill. Each start therefore rewrites all groups before it
acknowledges anything.

## First start

A marker file for "first start" can be restored with an old disk. Instead, only `Format` creates founding replicas, and a
formatted disk is unverified like any other. The price is that the first start needs every founding replica.
