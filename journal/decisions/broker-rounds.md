# What one round costs a broker

Its timing is replaced by [rounds that a join starts](rounds-that-a-join-starts.md).

## Problem

After [batch-windows.md](batch-windows.md), brokers took 2.0 cores per million viewers at full size, and 0.54 cores at scale 0.05, where
the requests explain about a third. The rest is paid once per round. The profile was flat, because after 45 ms of sleep every
cache is cold: an Ed25519 signature, an allocation and a system call each took several times their benchmark figure.
`strace` showed about three fsyncs in each window, one for each leader, and `perf stat` 31 context switches.

## Method

The host's speed changed by up to 25% from one minute to the next, so alternating runs could not resolve 3%. Two builds ran
at the same time on 6 cores each, and swapped cores between runs. The difference within such a pair repeats to about 3%.

- Light: `chunkpay bench ledger --accounts 100000 --rate 20000 --routers 12`, like a finale at scale 0.1.
- Wide: `chunkpay bench ledger --accounts 300000 --rate 200000 --routers 100`, with rounds as large as at full size.

Profiles come from `perf record -C`. With `perf record -p`, `finish_task_switch` was 12% and looked like the problem; two thirds of
that was perf's own work at each context switch.

## Kept

Each row adds to the one above. The change is in the brokers' CPU time, for each pair of runs.

| Change | Load | Change in CPU time |
| --- | --- | --- |
| One fsync for the entries of all leaders | Light | -12%, -13%, -11% |
| Followers apply every 200 ms, in turns | Light | -4%, -3%, and +8% while a build disturbed both |
| One scratch area for all shards; prefetch of the peers' tables | Light | -6%, -7% |
| `getrusage` in place of parsing `/proc` | Light | 0.8% of the profile |
| One write to each router per round | Wide | -6%, -6% |
| A round's proposals are submitted together | Wide | -2%, -2% |
| The round starts 7 ms after the routers' writes, not 3 | `finale.json` at scale 0.02 on 6 cores | -8%, -8% |

- **One fsync.** The leaders propose at the same wall time, but their entries arrived up to 3 ms apart, and the first one started
  a sync. The node now waits for the nodes that sent entries one window earlier, for at most 4 ms. It needs no protocol, and to
  the core it is a slow disk. A finale at scale 0.03 then showed 41 fsyncs in 40 windows. Latency did not change, since the later
  entries used to wait for the first sync.
- **A later round.** A gateway that is short of CPU writes late, and one late batch causes a whole extra round on three brokers. In
  160 s, for which 3,200 fsyncs would do, one broker made 5,414 and 5,141; with the later round, 4,028 and 3,958. Gateways read replies
  22 ms into the window either way, so the median latency did not move. The p99 of a first commitment fell, from 283 and 410 ms to 248
  and 324 on these overloaded cores.
- **One write.** A round of more than 64 KiB is answered in parallel parts, and each part woke all 100 writers. Only large rounds
  show this, and the benchmark's 8 routers hid it.

All changes together, alternating with the code before them on a 32-core host: the light load took 0.275, 0.277 and 0.235 cores before, and 0.277, 0.203
and 0.200 after. The CPUs waited for other tenants in the first two runs before and the first after, so only the last pair, -15%, is clean.
In `finale.json` at scale 0.02, both at once, the brokers' CPU time fell from 75.8 to 59.4 s. That pair includes changes to the gateway,
and its generators lagged by a minute, so it is no valid key number.

## No gain

| Attempt | Load | Change in CPU time |
| --- | --- | --- |
| Drop an empty append when the next append carries its commit index | Light | +7%, +3%, +2%, +2%, -4%, -6%, -1%, -1% |
| That, and settlement every 500 ms in place of 250 | Light | -1% in the mean of 6 |
| Timer slack of 3 ms in place of 1 | Light | -4%, +7%, +4% |
| Socket calls that bypass the Go scheduler, so that they wake no monitor thread | Light | -1% in the mean of 6 |
| One thread, fixed | Light | 0% |
| One thread, fixed | Wide | -15%, -13%, but p99 of 770 to 840 ms in place of 110 to 120 |

The first was a surprise: it removes two in five Raft messages. They shared their frames with the others, and the first message of a
group pays the cache misses for all.

## Not tried

- A longer window. The fixed cost falls in proportion, but a first commitment needs two rounds and is near its limit.
- All leaders on one broker under light load: 4 frames a window in place of 12, but one failure would stall every shard.
- Rounds only for shards with an urgent request. At scale 0.1 half of the shards have one in each window, which leaves about 5%.

## What remains

Three idle brokers take 0.06 cores. Routers do not pace fewer than 100 requests a second, so 130 a second from 15 routers took 0.21 cores, and 1,000
took 0.42, as much as 20,000: the cost follows the number of rounds.

In a finale at scale 0.03: Raft and its messages about 20%, sockets and TLS 22%, the scheduler and its monitor thread 13%, the log
10%, applying 14%, and verifying, signing and encoding 15%. A window has one fsync, 11 writes and 23 context switches on each broker.
