# K87: status, readiness and alerts miss a ledger that makes no progress

**Found by** testers (models), in four forms.

| Fault | What `status` said |
| --- | --- |
| A follower has room for the log, but not for the leader's snapshot, and stays at index 15 of 365 | "Everything is serving", and `/readyz` was 200. The shard stopped when another broker did |
| All disks are full, and no write succeeds | "serving", with exit status 0 and no alert |
| Nothing reads one broker's standard error, and its admin API hangs | "Everything is serving", or "No broker answers" |
| One broker is cut off, and the others serve | In a third of the runs, that payments have stopped, with the advice to restart the two healthy brokers |

**Cause.** "Serving" meant elected, a follower counted if it reported, and `status` believed the first broker that answered.

**Fix.**

- A leader reports a write failure if its disk is full, or if entries have waited for 3 s without one being applied. Leaders propose an entry each second, so this needs no traffic. The shard then has
  `serving: false` with its `leader` still set, and `ShardUnserved` fires. Reads go on, because the replica's own notion of serving is unchanged. `broker override` looks at the leader, and so still refuses.
- A follower learns its leader's commit index, which a heartbeat now carries in a field that Raft does not use there. A leader of 0.4.0 sends 0, which counts as no lag. A follower that has not caught up
  since its start, or needs more than 2 s to reach a committed index, waits: it is not ready, and not a spare replica.
- `status` asks every broker at once and shows the view that reaches the most. It compares that with each broker's own answers, so it tells a cut-off broker from a dead one. It also reports a broker that is
  not ready, and a gateway that lacks some shards.
- The log no longer blocks a process for more than 250 ms. This mattered beyond the admin API, since replication logs under its lock. An admin write must be logged before it starts, so it is refused meanwhile.

**Not chosen.** The leader knows each follower's lag, but `/readyz` of the follower is what a rolling restart on Kubernetes waits for. Dropping the records of admin writes would hide their actor.

**Cost.** One `status` makes a call from every broker to every other. With a hung admin API it takes 6 s.

**Tests.** `TestLeaderReportsWritesThatDoNotComplete`, `TestFollowerReportsItsLag`, `TestShardWhoseLeaderCompletesNoWriteIsNotServing` and `TestJudgementUsesEveryAnswer` cover the parts, and
`deploy/alerts_test.yml` the alert. `TestCommandsDoNotTrustAnIsolatedBroker` and `TestBrokerWithAnUnreadLogRefusesOnlyAdminWrites` run real processes. `stuck-follower-looks-healthy.sh`,
`full-disks-status-ok.sh`, `log-reader-stalled.sh` and `status-trusts-isolated-broker.sh` exit with 0.

**Later check.** Three real brokers on ext4 images had each of 25 combinations of full, frozen, stopped and rebooted disks. `status` exited with 0 in exactly those six in which deposits committed.
The history checker requires after each fault that deposits commit once the status is not critical.
