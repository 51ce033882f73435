# When a replica counts as rebuilt

## Problem

A snapshot only lists the files of history and references. A rebuilt broker fetched them afterwards, outside replication, and that failed in two ways:

- One failed fetch counted as done. Replacing each disk in turn, each after a healthy `status`, lost all history.
- The replica was promoted and given the leadership before it had the files. Statements had status 200 and lacked deposits.

The new process tests show both on the code of 0.3.0: a new voter had 0 of 13 files, and a statement listed 0 of 8 deposits.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
| --- | --- |
| Send the files inside the snapshot | Every lagging follower would receive 100 days of history again, and a damaged file would need a second mechanism |
| Forbid a campaign while a file is missing | The replica may have the only complete log, and one lost file would stop payments for good |
| Promote at once, and only avoid leadership | The voter that it replaces is removed next, so intact copies would fall unnoticed |
| **Report the replica as not current** | Chosen |

Leaders already promote, hand over to, and remove a voter in favour of only a replica that reports itself as current. So no message changed, and
a leader of 0.3.0 obeys it too. The cost is that a shard has two voters for longer during a rebuild, by the time of the fetch.

## What the first design missed

- **An empty learner lacks nothing.** It reported itself as current before its first snapshot, and the leader could promote it on that report
  once it acknowledged the snapshot. An empty learner is now not current, and installing a snapshot sends a report before the acknowledgement.
- **Missing has three meanings.** If the leader may have the file, the promotion waits. If every broker has answered without it, the file is lost
  and nothing waits. In between, only a silent broker can have it. Delaying the promotion would then leave the money on two voters for as long as
  that broker is dead, so only readiness and statements wait.
- **A broker deleted a shard's files as soon as the leader had them.** A replica is absent for a moment during each rebuild, so that could
  delete good copies. It now waits for a full set of voters. No erasure reaches such files, so the broker reports its erasures as pending meanwhile.
- **Lost history is no problem in `status`,** only a line in its table and an alert. A problem makes `status --wait` fail, which would block every
  rolling restart for 100 days. Lost references are a problem, because deposits may be refused.

The simulation now delays the files of 30% of loaded snapshots by up to 3 s. 2,000 seeds pass, and every planted bug is still caught.
