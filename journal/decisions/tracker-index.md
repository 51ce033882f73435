# The tracker's index

## Problem

A viewer asks for uploaders with nearly every offer, about 65,000 times a second per million viewers. The answer must hold
the asker's next chunk, must not send a flash crowd to the same few uploaders, and must not cost more in a larger swarm.
All positions move continuously, and viewers announce them only now and then.

## Attempts

Times are from `BenchmarkFindCandidates` (8 candidates, 20,000 uploaders) on a loaded machine. Shares are of the gateway's
profile in the set-up of [gateway-io.md](gateway-io.md).

| Index | Time | Share | Outcome |
| --- | --- | --- | --- |
| Buckets of 32 chunks, searched forward from the asker | 3.5 µs | | Returns only the nearest uploaders, and so leaves the capacity of those far ahead unused |
| The same buckets, in random order over 4,096 chunks (commit d3e0c4a) | 9.8 µs | 9.4% | Most probes follow a cold pointer to an uploader that has already evicted the chunk |
| One unordered array of 8-byte ranges, scanned from a random index | 5.4 µs | 3.6% | Kept |

The array looked too naive at first, since it compares up to 4,096 entries. But they are sequential, eight to a cache line, and
about one in eight matches, so a search usually reads a few lines and touches only real holders. It also needs no moves
between buckets as positions advance: the periodic sweep overwrites eight bytes. Its weakness is a range that fewer than one
uploader in a thousand holds, which a scan can miss; the viewer then uses the origin and asks again. Network labels have
their own arrays for that reason.

## Spreading

Uploaders are ranked by spare capacity divided by one plus their recent introductions, which decay by one every 2 s. That
works only if a search finds more holders than it returns. One version stopped as soon as it had enough, and 400 equal
uploaders received between 2 and 25 introductions each, for a mean of 12. Searches now collect twice the requested number.

Where upload is scarce, most uploaders are saturated and used up the probes. Those below 500 kbit/s now have an empty range,
and appear only when a reply would otherwise be short.

## Fillers

The scheduler has no use for an uploader that lacks its chunk, since every offer costs an open. A new swarm, however, has no
holders yet, and its viewers need each other's addresses. Replies therefore include such uploaders last, with `holds_next` false.

## Known gap

When a gateway returns after a failure, new viewers of its titles go to it while the existing ones stay where they moved. The
two cells cannot see each other, and the first joiners play from the origin until others arrive.
