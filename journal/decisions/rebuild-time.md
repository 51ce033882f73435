# The time of a rebuild

## Problem

A replica with 6 million deposits took 40 s to rebuild. The goal was 20 s for 6.25 million accounts and 25 million references, which are 5 GB: a snapshot of 0.5 GB, 2.5 GB of history and 2 GB of spills.

## The wrong guess

The time seemed to belong to the index of references, so the plan was to transfer its files. But a replica votes without its index, since any other replica can answer a lookup.
The code and the runs below, not a profile, show that the time went into the files themselves. Each travelled as base64 in JSON, one at a time. A history file was decoded by its sender, and decoded and encoded again by its receiver.

## Options

| Option | Result |
| --- | --- |
| Transfer the index | Not built. It would not shorten the time to vote. One database holds all shards of a broker, and no checksum in the shard's state covers it, so a wrong row would spread |
| **Binary answers, seven fetches at a time, and checksums in place of decoding** | See below. A history file is still decoded if it has a note of an erased account |
| **Sort the index's rows in buckets that fit the cache, and write four tables at a time** | `BenchmarkAddSpills` went from 1,015 to 195 ns for each row, and from about 860 to 420 ns of CPU time. Copying values from random places had been 29% of the profile |

The request only gains a field that permits a binary answer. A broker of 0.5.0 ignores it and answers in JSON, and the first byte tells the two apart.
The timeout of a binary answer applies to each MiB, because concurrent fetches would otherwise make a large file miss the 10 s of a call on a slow link, at every attempt.

## Measured

`scripts/measure-rebuild.sh`, with three brokers on 14 shared cores at a load average of 27 to 63. The disks were in tmpfs, unless the row says otherwise.

| Deposits | Rebuilt broker | Other brokers | Runs | Until it votes, s | Until indexed, s | Its CPU time, s |
| --- | --- | --- | --- | --- | --- | --- |
| 6.25 million | 0.5.0 | 0.5.0 | 1 | 55 | No metric | 62 |
| 6.25 million | 0.5.0 | New | 1 | 51 | No metric | 58 |
| 6.25 million | New | 0.5.0 | 1 | 9.7 | 9.7 | 35 |
| 6.25 million | New | New | 3 | 2.7 to 4.2 | 4.4 to 6.1 | 11 to 13 |
| 25 million | Before this change | The same | 1 | 181 | No metric | 279 |
| 25 million | New | New | 5 | 8.1 to 13.9 | 12.3 to 17.0 | 49 to 51 |
| 25 million | New, on a virtual disk | New | 2 | 13.8 to 16.4 | 13.8 to 16.4 | 55 to 60 |

Three more runs of the fourth row overlapped with a rebuild of 25 million, and were indexed after 10.6 to 13.2 s. The files of the larger shard are 4.5 times those of the smaller, and its CPU time is 3.7 to 4.7 times.
Pebble goes on merging the index's tables in the background, which these figures omit. No run had payments or a real network.

After both mixed runs, the rebuilt files equalled those of the others. So they did after a broker was killed three times during one transfer. With the other brokers' indexes deleted,
a sample of 195,313 deposits was then imported again, and none was credited.
