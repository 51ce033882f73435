# DASH and real delivery chains

## Problem

`publish` knew only HLS with relative URIs, although 30% of 161 public sample playlists have absolute ones. `watch` built every
URL from the manifest path, so it dropped queries and turned `%2F` into `/`. It also answered 502 after three attempts in 0.75 s,
at which ffmpeg skips a segment.

## Where to sign base URLs and DASH names

| option | verdict |
| --- | --- |
| Version 2 of the manifest | Released viewers would refuse an HLS title as soon as it was published with its MPD |
| Extra bytes after the root | The released decoder refuses them |
| A further signed file | One more round trip before the first segment |
| No base: a URL's path is its longest suffix that the manifest lists | An advert at `https://ads/seg1.ts` would play as the title's `seg1.ts` |
| Auxiliary tracks of one byte, whose names carry the data | Chosen. It is a misuse of tracks, but no reader changes |

The suffix rule is used only in `publish`, to infer bases, where a conflict can be refused with its line. The manifest of a plain
HLS title is byte for byte that of 0.2.0, and a test pins its ID. Otherwise publishing again would split its swarm.

Three MPD libraries could not be downloaded. `encoding/xml` gives lines for errors and offsets for rewriting, which they might not have.
The first plan divided a WebM file evenly by time instead of reading its cues. With a variable bit rate, a chunk could then look
minutes less urgent than it is, so the cues are read. A file with no index is all due at once, which is safe but not shared.

## The proxy

A URL outside the title's directory appears to the player as `/.chunkpay/SCHEME/HOST/PATH`. Each request then says which CDN and
which query the player chose. A file's manifest path comes from the URL that it would have had without redirects. Deriving it from
the final URL would let a CDN redirect a playlist elsewhere, and so make all its segments "external" and unverified.

A pathway clone's `HOST` would be applied to the proxy's own URLs, so it is turned into a query parameter.

Retries are spaced for each host in `httpsource`, not in each caller. In 40 s of 429 in virtual time, four readers send at most 50
requests, and at most 4 with `Retry-After`.

For a CDN that ignores `Range`, downloading each file in the background was rejected: it wastes most of a large file after an exit.
The one response is read on demand into a temporary file.

## Measurements

All on a 32-core machine with a load average of 25 to 38, three alternating runs.

| change | before | after |
| --- | --- | --- |
| Syncing 10,000 copied files after all are written, instead of each after its write | 5.5 to 7.7 s | 1.0 to 1.7 s |
| The same for 500 files of 2 MB | 0.5 to 0.6 s | 0.5 to 0.6 s |
| No route entry for a plain relative segment: playlist of 10,000 segments and the first segment | 75 to 182 ms | 21 to 29 ms |

The gain of the first depends on the disk's other load: two minutes later the same build took 3.9 to 6.8 s, against 0.9 to 1.1 s
for 0.2.0, which did not sync. The last row is not from alternating runs; 0.2.0, which did not parse playlists, took 5 to 8 ms.
Resolving symbolic links and URLs doubled `--sign-only` for 10,000 files, from 0.2 s to 0.4 s. `syncfs` was not tried,
because it would also flush a broker's files on the same disk.

## What the packagers do

- Shaka Packager 3.4.2 percent-encodes `--base_urls` into a relative `BaseURL`. `publish` refuses that MPD with its line.
- With `$Time$` and AAC, ffmpeg 5.1 lists a first audio segment at time 0 for which it writes no file, unless `-avoid_negative_ts make_zero` is set. That is refused too.
- ffmpeg 5.1 cannot read its own CENC DASH, and hangs on its own single-file WebM, also from a plain server. Those tests compare files.

## Mobile

`golang.org/x/mobile` in `go.mod` broke `go list -m all` here, because one of its dependencies could not be fetched.
`scripts/run-java-peer.sh` uses a copy of `go.mod`. A Go thread that has called Java stays attached as a non-daemon thread,
so the first test never ended; the driver now calls `System.exit`.
