# Who loads a page's bytes from the origin

Its rules for waiting are replaced by [A buffer floor and a longer read-ahead](buffer-floor.md).

## Problem

In 0.2.0 the Go peer fetched chunks, and the page built each URL from the title's directory. Every difference from the player's own
loader was a way to play worse than without chunkpay. `web/test/differential.js`, run on the package of 0.2.0 with hls.js, failed in
all 17 cases that it then had:

| case | plain hls.js | 0.2.0 | now |
| --- | --- | --- | --- |
| 60 s offline | resumes after a stall of 49.4 s | never resumes | 49.3 s |
| Drop from 20 to 1 Mbit/s | stall of 0.3 to 0.4 s, 43 requests | 1.3 s, 83 requests | 0.4 s, 48 requests |
| 503 or 429 for 1.5 s | 36 requests | 56 | 39 |
| A single file, `Range` ignored | 38 MB | 550 MB | 38 MB |
| Signed URIs, adverts, peers off with a changed playlist | plays | does not play | plays |

Several cases failed only on the count of requests, since each 256 KiB chunk was a request.

## Options

1. **Repair each symptom in our own loader:** pass status 0 through, obey `Retry-After`, merge ranges, report progress, parse playlists to
   learn signed URLs. It was not built. It reimplements four players' retry rules, needs an HLS and an MPD parser in the page to prefetch,
   and still misses `xhrSetup`, CMCD and steering.
2. **A Service Worker.** It fed all players in an earlier trial, but cannot set their bandwidth estimates.
3. **The player's own loader, behind the core** (chosen). The core gets the player's request and a function that sends a request as that
   player would. It asks the peer for the chunks, sends one request for each run that is missing, verifies, and gives the chunks to the
   peer (`peer/external.go`). A page sends no request for media that the player did not ask for.

Option 3 gives up prefetching from the origin. I expected that to hurt a crowd that starts together, but such a crowd already relied on
held reads, which work as before. It also takes the module off the path of playback altogether: `manifest.ts` verifies everything, with
noble's Ed25519 where WebCrypto has none, so Chromium 69, which cannot run the module, plays verified bytes.

With peers on, a missing manifest stops playback. Playing would let a CDN avoid verification by deleting one file.

## An outage of the manifest alone

The manifest had 4 attempts in 1.75 s, after which the player got the status. hls.js retries a first playlist once and video.js never, so a failure of
2.5 s ended playback that the plain player would have started. Now the player's request waits for up to 2 minutes. The loop is in `loader.ts`, around the
4 attempts. More attempts in `cdn.ts` were not tried: they would delay the fallback from a presigned query, whose refusal without CORS headers looks
like a network error, and would see neither an abort nor peers being switched off. The session's one background start failed in the same outage, which
left the viewer without peers, so it is repeated once the manifest has loaded.

## Requests of the native peer

`watch` sent 44 requests where the plain player sent 22, for segments of 400 KB. The goal of 1.5 times is missed, and merging was not built.
`manifest.Source` returns only whole ranges, so a merged request would delay the first chunk until the last, and timeouts, cancellation and the
prefetch limit are all for one chunk. The scheduler also asks the origin for a chunk before it knows whether a peer will deliver the next. Merging needs a
streaming `Source` and a new measurement of the peer share.

## The buffer

0.2.0 capped the buffer of hls.js at 10 s. Then 60 s offline stalls for 50 s, where plain hls.js, which buffers 60 MB, does not stall at
all. So the cap is gone, and the page chooses. `bench/peer-share.js`, 8 pages that join 5 s apart, one change at a time:

| design | share of played bytes | sent by the CDN |
| --- | --- | --- |
| 0.2.0, buffer of 10 s | 79% | 35 to 37 MB |
| Option 3, buffer of 10 s | 80% | 34 to 35 MB |
| No cap | 66% (one run) | 112 MB |
| A segment that is due in over 20 s waits while peers delivered in the last 10 s | 80% | 54 to 55 MB |
| The same, after peer protocol 2 and the deadlines below | 66% | 79 to 83 MB |
| The peer's position stays at the first missing chunk | 80% | 54 to 55 MB |

Without a cap, any gap in a viewer's supply is expensive: the player takes the rest of the title from the origin within a second. The
first gap was a change of uploaders. I blamed the second on a loaded machine, wrongly. Reading on past a missing chunk moved the peer's
position beyond a hole in its cache, so it announced that it held nothing, and the second viewer missed the first. The remaining 55 MB is
mostly the first viewer's copy of the whole title (46 MB), of which the pages play half. Plain hls.js would take all eight copies, 372 MB.

Under load, the differential test showed up to 4 s more stall when an outage began in the first seconds. Reads waited for the module and
for each search until they were 3 s from due. Now that deadline holds for the first 2 s only; afterwards a viewer that has neither an
uploader nor a crowd waits only for segments that are due in more than 12 s (`web/src/cache.ts`).

## What the players needed

- Shaka makes its first choice of rendition with a copy of the configuration from before the playlist, and then probes that rendition for
  captions. A limit in `abr.restrictions` came too late, and the 403 was fatal. The adapter wraps the ABR manager instead.
- The timeouts of Shaka and video.js would run during a wait for peers, so the adapters move them to each request to the origin.
- video.js counted verification as transfer time, which lowered its estimate. The adapter now gives it the request's own time.
- Plain Shaka stalled for either 0 or 2.7 s in the bandwidth drop, depending on the phase of its 8 s switch interval. The test sets 1 s.
- On Chromium 87, `commit()` on a read-only IndexedDB transaction completes it before its request has a result.

## Speed

The first frame is 7 to 38 ms later than plain at a load average of 20, and 1 to 55 ms at one of 55. The worst case is a TV, emulated by 4x throttling and no Ed25519 in WebCrypto: 177 to
213 ms later at first. A trace showed 35 ms before the manifest's request left, and 120 to 180 ms of signature verification.

| change | its own gain |
| --- | --- |
| No table for the base point: the default takes 35 to 40 ms in a cold Node.js, a window of 2 takes 16 to 19 ms, and none 10 to 13 ms | about 25 ms unthrottled |
| `@noble/ed25519` in place of `@noble/curves` | none: 25 KB smaller, but 33 to 46 ms |
| Send the manifest's request synchronously, before the page constructs its player | it leaves at 19 ms instead of 70 ms |
| Evaluate the verifier while that request is in transit | about 20 ms, projected from 5 ms unthrottled |

The traces show these gains, but the medians do not: on the loaded host, the gap on a TV was 131 to 267 ms afterwards. Passing playlists on before
the signature is checked would hide it, and was rejected, because a playlist names keys and adverts.

At 8 Mbit/s each way, a profile put 0.30 cores in Chromium's own UDP, DTLS and SCTP threads, and 0.09 in the page's thread, spread evenly over
the calls between Go and JavaScript for each 16 KiB message. No function of ours had more than 7% of the busy samples, so it was left as it is.

## Cost of each adapter, and the peer share

The figures are from headless Chromium 156 on a shared 32-core AMD EPYC virtual machine with a load average of 20 to 60. Run the commands in `web/`, after
`npm run build` there and `npm ci` in `web/bench`. The download has 1.8 MB with gzip, and the build fails above 2 MB.

**Cost of each adapter** (`node bench/first-frame.js` and `node bench/resources.js`). Each figure is the difference from the plain player, as the range of
two runs. A first frame is the median of 9 alternating tabs. CPU and memory are for a title of 8 Mbit/s that the page buys from one peer and uploads to another.

| player | first frame, CDN at 0 ms | first frame, CDN at 30 ms | page's thread, throttled 4x | whole browser, not throttled | memory beyond the cache |
| --- | --- | --- | --- | --- | --- |
| hls.js | 22 to 38 ms | 1 to 12 ms | 0.24 to 0.41 cores | 0.36 to 0.38 cores | at most 9 MB |
| Shaka, DASH | 26 to 55 ms | 24 to 50 ms | 0.38 to 0.40 cores | 0.32 to 0.39 cores | at most 27 MB |
| dash.js | 17 to 30 ms | 7 to 14 ms | 0.24 to 0.27 cores | 0.38 to 0.39 cores | none measured |
| video.js, DASH | 23 to 34 ms | 31 to 39 ms | 0.25 cores | 0.41 to 0.48 cores | none measured |

Throttling does not slow WebRTC's own threads, which take most of the whole browser's figure. While throttled, the pages exchanged 6 to 9.5 Mbit/s each way,
and video.js only 4 to 6. Memory varies by about 40 MB between measurements, which hides the module's 13 MB. On an emulated TV (`--tv`), which verifies
the signature in JavaScript, the first frame of hls.js is 130 to 270 ms later than plain.

**Peer share** (`node bench/peer-share.js`, 3 runs). Eight hls.js pages that all upload join 5 s apart and play about half of a 2 Mbit/s title. Peers
deliver 80% of the played bytes, and the CDN sends 54 to 55 MB, or 34 to 35 MB with a buffer of 10 s. p2p-media-loader 5.1 reaches 73 to 75% and 62 to 65 MB.
If the pages join at once, chunkpay reaches 71 to 77% and 35 to 45 MB, against 60 to 63% and 93 to 105 MB. No run had a stall.
