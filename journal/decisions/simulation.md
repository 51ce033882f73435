# The deterministic simulation

## Problem

The recovery rule had been modelled, but not with the real Raft library, membership changes or cold starts. Process tests
reach a few hundred faults an hour, and a failure there cannot be replayed.

## Choices

- **A core without goroutines, rather than `testing/synctest`.** A fake clock does not fix the order of goroutines, so a seed
  would not reproduce a run. `TestSeedDeterminesRun` compares a fingerprint of all event times.
- **The disk is simulated at the level of batches,** with the same `Disk.Apply` that the real replay uses. The file format has
  its own crash test. A truncated log is a rollback, and a corrupt log is a wipe.
- **The ledger and its settlement messages are real; the broker is not.** Its goroutines and timers are replaced by a
  60-line carrier, so its scheduling is covered only by the process tests and the history checker.
- **Each seed draws a subset of the 17 kinds of fault,** which makes long runs of the same few kinds likely. One kind is the
  scripted hard case: partition, copy a disk, write, stop, restore, heal.
- **The fault budget follows the cluster's own status.** A broker counts as damaged until all its shards have their voters
  back, and then another may be damaged. That is stricter than waiting a fixed time, and it is how seed 9861 failed.

Brokers later began to delay a sync so that it covers a whole round. That decision is outside the core, so no seed reached it. A simulated
process now holds its writes for up to 4 ms after a fifth of its proposals and received entries.

## Planted bugs

`go test ./test/simulation -run Planted -planted 2000 -v`. Seeds run in parallel, so the seed is one of the first to fail.

| Bug | Seed | Caught as |
| --- | --- | --- |
| Acknowledgement before fsync | 7 | replicas diverge |
| Stale read | 1 | a read misses acknowledged entries |
| Lost high-water mark | 2 | a balance differs from the model |
| Vote from an old disk | 4 | an assertion in the Raft library; replicas diverged in an earlier run |
| Doubled refund | 3 | a balance differs from the model |
| Runtime record ignores the sequence | 8 | replicas diverge |
| Vote below the floor | 8 | an assertion in the Raft library |
| Campaign below the floor | 8 | an assertion in the Raft library |
| Recovery from all but one replica | 3 | replicas diverge |
| Heartbeat commits an unconfirmed log | 1 | an assertion in the Raft library |
| Wiped node recreates its replica | 5 | replicas diverge |

All 11 were caught again on e5b69e0, with delayed syncs and followers that apply in batches.

Four safeguards against very narrow interleavings were not planted, and have direct tests in `internal/replica/core`: vote
requests after the sync, no gossiped membership on a leader, no proposal during a membership change, and lowering a floor.

## Large runs

A seed takes about 0.18 CPU-seconds. No run found a safety violation; every failure was one of liveness.

| Commit | Where | Seeds completed | Failed seeds |
| --- | --- | --- | --- |
| 9519a6b | one machine, stopped early | about 10,000 | 9861 |
| 263bb28 | one machine, stopped early | about 24,000 | 44228 |
| 42b617a | 100 machines; one did not finish, and its 1,500 seeds passed elsewhere | 148,500 | 2080483, 2091082, 2410563, 2421233, 2920803 |
| 8408af0 | one machine, stopped early | over 10,000 | 50317 |
| e2b1a25 | 32 machines; one was lost | 99,200 | 6031598 |
| 4cb5917 | 31 machines; 4 had not finished when the logs were fetched | 91,800 | 8110364 |
| acab27a, with all fixes | one machine | 25,000 | none |
| a94b438, with all fixes | 30 machines | 102,000 | none |
| e5b69e0, seeds from 20000001 | one machine, 450 s on 12 cores | 26,000 | none |

Failures came about once in 100,000 seeds at the end, so the last rows are too small to show that none remain. A fix also
changes what its seed does, so a seed that now passes proves little. The fixes for 44228 and 6031598 have direct tests;
8110364 was matched to the latter from its trace (a repaired replica is removed 2 s later).

## Real bugs found

Seeds refer to the commit at the time; any change to the code changes what a seed does.

| Seed | Bug | See |
| --- | --- | --- |
| 81 | Rejections and appends multiply after a rollback | `disk-recovery.md` |
| 13 | The log is truncated past entries that Raft still reads | `leader-failover.md` |
| 9861, 6031598, 8110364 | An old report removes a repaired replica | `disk-recovery.md` |
| 44228, 2091082, 2410563 | The loop of seed 81, until the first heartbeat; equal rejections are now sent once per tick | |
| 2080483, 2920803 | Status called a rebuild complete too early (below) | |

In the last two, a learner's promotion committed, but only the leader knew that, and then the leader's disk was lost. The
other voter and the learner both held the entry and could elect nobody. No data was lost. Using uncommitted memberships, as
the Raft thesis does, would close that window, but the library does not. Instead a replica now reports that it waits until
it has stored its own promotion, so the window belongs to the rebuild, as its status says.

Seeds 50317 and 2421233 were a bug in the simulation. It declared a broker repaired while a corrupted snapshot was named
only by a write on a hung disk (traced for 50317), and then damaged more than f brokers. It now counts every corrupt file.

It missed the slow leader, which a run on real machines found, because it checked no latency while a fault lasted.
