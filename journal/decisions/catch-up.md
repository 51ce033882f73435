# Stalls while a replica catches up

## Problem

With 20 million accounts, release 0.2.0 showed seconds with a p99 of 0.7 to 4.9 s around the return of a follower from an old disk. The goal is 500 ms in every second.

## Method

`chunkpay bench experiments/catch-up.json --scale 0.02 --accounts 20000000 --verbose`, which empties a follower's disk at 15 s and rolls it back at 65 s. All brokers shared one
disk, on a 32-core machine with a load average of 26 to 47 from other work. Each broker held 6 GB on disk. The figure is the worst p99 of redemptions in any second, including
the second in which the broker is killed. No run had a violation.

| Version | Worst second of each run | Worst second after the return from the old disk |
| --- | --- | --- |
| Before both changes | 1,425 ms, with 26 seconds above 500 ms | 1,008 ms |
| The harness copies disks without a long pause | 557, 623 and 299 ms | 557, 623 and under 250 ms |
| Also, leadership waits for every shard | 303 and 340 ms | under 250, and 270 ms |

The last two versions alternated. The sixth run did not start, for lack of disk space, so the second change rests on two runs against three.

## Causes

**The harness caused most of it.** The first guess was that snapshot transfers saturate the disk. But the return from an empty disk, which transfers every snapshot, stayed under 150 ms, and
most stalls came *before* the old-disk fault. To prepare it, the harness suspended each broker in turn while it copied 6 GB, which is a fault of its own, and it left 17 GB of unsynced
writes to delay the brokers' syncs. It now links the files that never change, copies the rest while the broker runs, and suspends it only for what has changed since. This makes
the measurement right, and gains a real cluster nothing.

**Leadership returned too early.** After an old disk, some shards need only a few entries and others a snapshot. The broker took over the first kind within a second, while it was
still receiving and loading the second kind on the same disk and cores. A leader now hands a shard over for preference only to a broker that is a current voter in all its shards. A handover
because of ill health or a drain does not wait.

Pacing the transfers was not tried, since no remaining stall pointed to them. It may matter on a disk or a link with a low cap.

## Earlier failover figures, of release 0.2.0

One run each, with 3 brokers on one busy 32-core virtual machine and one shared disk. The workload is `faults.json`
with its events replaced by those below. A stall is the longest wait of any client request, retries included.

| Fault | `chunkpay bench` options | Result |
| --- | --- | --- |
| Leader killed | `--scale 0.002` | stall 0.25 s |
| Leader paused | `--scale 0.002` | stall 0.73 s |
| Leader isolated | `--scale 0.002` | stall 0.83 s |
| Leader paused | `--scale 0.005 --accounts 20000000` | stall 0.93 s |
| Disk wiped | the same | all 16 replicas vote again 9 s after the start; redemption p99 at most 240 ms in each second; stall 0.95 s |
| All brokers killed | the same | the first shard has a leader 2 s after the processes open their logs, and all have one after 6 s |
