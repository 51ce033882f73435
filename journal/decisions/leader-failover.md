# Failover, slow disks and restart time

All figures are from a 32-core virtual machine that other work kept overloaded (load 40 to 90), unless marked.

## Elections

The library draws its election timeout from `crypto/rand`, so a seed could not reproduce a run. Followers therefore
never tick Raft; the core calls `ForgetLeader` and `Campaign` from its own timer. That also let the timeout follow
placement rank, which elects the preferred broker without a split vote or a second transfer.

Longest request during a fault (`chunkpay bench`, 4,000 viewers, one run): kill 248 ms, pause 730 ms, partition 830 ms.
A kill is faster because a closed connection skips 400 ms of the timeout. With 20 million accounts a kill took 740 to 790 ms
like the others, probably because the kernel frees the process's gigabytes before it closes its sockets.

## A slow disk

Wrong guess: that only a hung disk needs handling. On real machines, capping one broker's disk at 20 IOPS held its
shards for the whole 20 s of the fault (redemption p99 11 to 17 s). The simulation had passed, since it checked liveness only
after healing. Reading the code gave three causes:

1. Syncs of 0.5 s stayed under the 800 ms limit for a hung disk.
2. A leader applied an entry only after its own sync, as the library suggests, although two followers had committed it.
3. A hand-over first waited for requests in flight, and timed out before that disk could finish them.

Now committed entries are applied at once, three syncs of about 200 ms or more in a row make a node degraded, and a
degraded node drains for at most 200 ms. A state machine that is blocked for 800 ms also causes a hand-over. Seed 13 caught
the first attempt at (2): the log was truncated past entries that the library had not yet handed out. The simulation now
requires a commit every 400 ms while the leader's syncs take 0.5 to 1 s.

## Restart with 20 million accounts

The first run restarted in about 10 s, and one broker's load used over 100 CPU-seconds. Loading one broker's data alone
(2.1 GB of snapshots, 349 MB of log, 8 threads):

| Version | Open the log | Snapshots | Replay | Total | CPU, of which system |
| --- | --- | --- | --- | --- | --- |
| first (4 runs) | 0.8 to 0.9 s | 3.2 to 3.4 s | 3.7 to 5.3 s | 7.8 to 9.5 s | 39 to 48 s, 29 to 37 s |
| hash indexes written before they are read (1 run) | 0.7 s | 1.2 s | 3.7 s | 5.6 s | 31 s, 22 s |
| row pages too (2 runs) | 0.5 to 0.9 s | 1.3 to 2.1 s | 0.8 to 1.0 s | 2.6 to 4.0 s | 11 to 14 s, 5 to 6 s |

The suspects had been the serial log replay and the checksums. The time was in page faults: fresh memory that is read
first maps the shared zero page, and the following write faults again and flushes the TLB of every core. One `clear` after
each large allocation removed it.

With that, on the running cluster (one run), the first shard had a leader 2 s after the logs were open and the last after
6 s. A wiped broker voted in all 16 shards 9 s after its start; in the first run that had taken at least 13 s.

## Cost of a round

At low load the cost is syncs, frames and wake-ups. Three nodes, 16 entries of 1 KiB every 20 ms (`BenchmarkWindow`), 2 runs:

| Change | Cores | Latency |
| --- | --- | --- |
| segment log | 0.60 to 0.66 | 10 to 12 ms |
| with padded segments | 0.46 to 0.53 | 7.4 to 8.1 ms |
| and one flush per burst of proposals | 0.46 to 0.50 | 5.6 to 7.4 ms |

The last step is within the noise. Letting heartbeats, reports and commit announcements wait up to 100 ms for another
frame cut the frames of the simulation's 100 fixed seeds from 1,402,352 to 1,124,382. One shared apply goroutine for small
batches was considered and not built: scheduling as a whole was 14 to 17% of the profile.

## Fault workloads of release 0.2.0

`chunkpay bench WORKLOAD.json --scale 0.005 --seed N`, with seeds 21, 22 and 23, on part of a shared 32-core virtual machine: six runs of `faults`, four of
`flash-failover` and three of `reconnect`. None had a violation, a pending redemption, or a viewer refused because of its own escrow.

| event | highest latency, over the runs |
| --- | --- |
| leader killed | 0.23 to 0.50 s |
| leader paused | 0.72 to 0.91 s |
| leader isolated | 0.75 to 0.98 s |
| leader restored from an old disk | 0.24 to 0.26 s; once 6.3 s |
| follower wiped | p99 76 to 168 ms; once 352 ms |
| all brokers killed for 5 s | 5.6 to 8.8 s |
| one of two gateways killed | 4.0 to 11.2 s |
| half the viewers return at once | all logged in within 3.5 to 5.2 s |

Both outliers are from one run that was short of CPU time, with a generator lag p99 of 4.3 s. The last two rows include the generator's
own handshakes, and a lag p99 of up to 1.6 s.
