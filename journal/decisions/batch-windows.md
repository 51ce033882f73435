# Batch windows, and what a lightly loaded broker costs

## Problem

A tenth of a finale is about 20,000 ledger operations a second. At 5 µs each, that should take 0.1 core. The first
brokers took 1.45 cores, which alone is 6 cores per million viewers. The profile had no hot function: it was system calls,
futexes and the scheduler. Each broker ran its own 20 ms timer, so each synced for three leaders' rounds at three
different times, and each of 13 routers wrote to each broker every 10 ms.

## Steps

`chunkpay bench ledger --accounts 50000 --rate 20000 --routers 13`, on an otherwise idle 8-core virtual EPYC. Cores are
the sum of three brokers. Each row is one run of 8 s, and repeats differ by about 10%, so the small steps are uncertain.

| Change, on top of the row above | Cores | p99 |
| --- | --- | --- |
| Independent 20 ms windows | 1.45 | 34 ms |
| Independent 50 ms windows | 0.96 | 58 ms |
| Routers and brokers aligned to the same 50 ms of wall time; `GOGC` 30 | 0.72 | 63 ms |
| Thread count follows the load, at least 2 (was 8) | 0.66 | 63 ms |
| Timer slack of 1 ms | 0.44 | 63 ms |
| Raft commits and heartbeats ride on the next append | 0.38 | 55 ms |
| At least 1 thread | 0.34 | 63 ms |
| Huge pages | 0.28 | 58 ms |
| Instead of huge pages: `GOGC` 100 | 0.29 | 56 ms |

The product has huge pages, and a ballast in place of the last row, which spaces the collections of a small heap only.
On a 32-core host, three alternating runs of the last three changes together gave 0.33, 0.33, 0.33 before and
0.28, 0.28, 0.29 after.

**Alignment** needs no protocol. A router holds its batches until the next multiple of the window, and the brokers
propose 3 ms later. The request would have waited for that round anyway, so it loses nothing. A batch that misses its
round gets one half a window later, so a wrong clock costs at most twice the rounds. Below 100 requests a second nothing
waits, which keeps the command line quick.

**Timer slack** was the surprise. The Go runtime's monitor thread appears in no Go profile, but `/proc` showed it waking
1,360 times a second and using a quarter of the process's time. With slack it wakes 560 times.

## Rejected

| Option | Result |
| --- | --- |
| 80 ms window | 0.37 against 0.44 cores, p99 95 ms |
| 75 ms window, with real gateways and 14,000 viewers | Brokers took 5.0 s of CPU in both runs; first commitment p99 rose from 131 to 184 ms. A joiner needs two rounds, so the window counts twice |
| All leaders on one broker at light load | Not built: a third of the rounds, but one failure would then stall every shard |
| An immediate round for sessions | Not built: at 1,200 joins a second per million viewers it is another round in every window |

## What remains

At 2,000 operations a second the brokers took 0.30 cores where 20,000 took 0.44 (timer slack row). Most of the cost is
per round and not per request, so it shrinks in proportion as the audience grows.
