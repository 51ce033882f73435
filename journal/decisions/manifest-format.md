# Manifest format

## Problem

A viewer needs the hash of a chunk before it plays or pays for it. A 45-minute rendition has 10,800 chunks, so a flat list is
346 KB of hashes for each rendition, in front of the first frame. A player also asks by file and byte range, not by chunk.

## Options

Sizes of the options that were not built are calculated.

| option | before the first frame | verdict |
| --- | --- | --- |
| One signed list | 346 KB for each rendition | Too large |
| Merkle root, with a proof sent with each chunk | 32 B, and 450 B for each chunk | A static CDN cannot attach proofs, so they would be files too: pages with more levels |
| Signed root and pages of 256 chunks | About 80 B for each page, then one page of 14 KB | Chosen |

To find the page of a file position:

| option | cost for 2 hours, 6 renditions, 21,600 segments | verdict |
| --- | --- | --- |
| File table in the root | About 860 KB | Too large |
| Bloom filter for each page | 27 KB, and about one needless page load per lookup of an unloaded page | More code, and never exact |
| File index for each track | One more round trip | Rejected |
| Lowest and highest position of each page, with digit runs compared as numbers | About 50 B for each page | Chosen |

Byte order would interleave `segment10` with `segment1`, and length-first order would interleave the renditions. With the chosen
order a lookup of a numbered segment loads exactly one page, which a test asserts. Random file names stay correct and load
more pages.

## Wrong first guesses

- **Each chunk had its own share of its segment's play time.** hls.js appends only whole segments, so with 6 s segments the last
  chunk looked 5 s less urgent than it was, more than the whole urgent window. All chunks now carry the segment's start. This was
  found by reading the scheduler, before any stall was observed.
- **The page of playlists was a file like any other.** It put one more round trip in front of the top playlist. It is now in the
  root; see [browser-startup.md](browser-startup.md).

Init sections are kept out of their rendition's track: as chunk 0, reading one after a rendition switch would look like a seek
to the start.

## Synthetic titles

A simulation needs tens of titles of 2.8 GB each. Hashing one would take about 2 s at 0.2 ms for each chunk. Windows into one
shared random pool would allow serving without a copy, but have that same hashing cost. Each chunk is instead a shared body
and an 8-byte suffix, and the manifest clones the hash state after the body: 12 ms for a title
(`go test -bench . ./internal/media/origin/synthetic`), at the price of one copy for each chunk served. Receivers still hash every byte.
