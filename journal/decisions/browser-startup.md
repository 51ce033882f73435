# Time to the first frame in a browser

The time of the module's start is replaced by [A buffer floor and a longer read-ahead](buffer-floor.md).

## Problem

The target is a first frame at most 200 ms later than plain hls.js, with the module cached. The first version was 456 ms later with no
CDN latency (662 against 206 ms) and 497 ms later with 30 ms (825 against 328 ms): medians of 9, `web/bench/first-frame.js`.

Every figure here is from a 32-core host with a load average of 50 to 115, where single runs vary by a factor of 2. The changes were
made together, and their separate gains were smaller than that noise, so the table gives what one trace showed for each step.

| step in a trace of the first version (729 ms, against 248 ms) | time | change |
| --- | --- | --- |
| Load and compile the module | 110 ms | None; `Chunkpay.preload()` moves it off the path |
| Start the Go runtime, open the wallet | 90 ms | None; `preload()` moves the runtime's part |
| Fetch the root, only then | 9 ms and a round trip | Fetched while the module loads |
| Verify it, and create an `RTCPeerConnection` to validate the configuration | 100 ms | Validation runs 2 s later |
| Fetch the page that lists the playlists | 27 ms and a round trip | That page is inside the root |
| Fetch the top playlist, only then | 18 ms and a round trip | Fetched while the module loads, and verified afterwards |
| From the last byte of the first segment to its append | 87 ms (plain: 45 ms) | SHA-256 by WebCrypto instead of Go |

These changes left the first frame 220 to 392 ms later than plain, or 127 to 203 ms after `preload()`. I blamed the loaded host. That was
wrong: on four reserved cores the gap was still 255 and 231 ms (159 and 119 ms after `preload()`).

## The critical path

A trace with no CDN latency, in which plain hls.js took 191 ms and chunkpay 448 ms:

| until | step |
| --- | --- |
| 104 ms | Read the 5.2 MB module from the HTTP cache, validate and instantiate it |
| 143 ms | Start the Go runtime |
| 195 ms | Verify the root and start the peer |
| 288 ms | Both playlists (plain: 64 ms) |
| 392 ms | The first segment (plain: 51 ms after its playlist) |

The network was already overlapped. The rest is the engine: before the first frame, V8 compiled 1,071 functions lazily on the page's thread
(111 ms in a slower, traced run), and spent 255 ms of another core on optimizing 19 of them. The module was in the HTTP cache, but its
compiled code was not. Ed25519 by WebCrypto could have saved at most the 44 ms of one step, which is not enough, so I did not build it.

## Taking the module off the path

`web/src/manifest.ts` verifies the root, the pages and the first segments with WebCrypto. Medians of 9 alternating runs on four cores, as
the delay after plain hls.js (164 ms with no CDN latency, 277 ms with 30 ms), and the time at which the module's session is ready:

| design | first frame, 0 ms | first frame, 30 ms | session, 0 ms | session, 30 ms |
| --- | --- | --- | --- | --- |
| The module alone (an earlier run) | +255 ms | +231 ms | about 200 ms | about 260 ms |
| Verifier, and the module starts at once | +369 ms | +263 ms | 439 ms | 474 ms |
| Verifier; the module is compiled at once and started after the first frame | +140 ms | +89 ms | 509 ms | 555 ms |
| **Verifier; the module is fetched after the first frame** | **+54 ms** | **+25 ms** | 478 ms | 593 ms |

I expected overlapping to be best. It was worse than having no verifier: the module and hls.js compete for one thread, and the first
segment is verified twice. Even compiling in the background costs 64 to 86 ms and gains next to nothing.

**Costs.** The manifest format has a second reader, of 200 lines. It is limited in three ways: it decodes only bytes whose signature or
hash it has checked, so a decoding bug gives a mismatch and not a wrong byte; any failure falls through to the module, which alone classifies
errors; and its tests read manifests that Go wrote. Peers are reached about 0.3 s later. In return, a first visit does not wait for a
1.45 MB download, and a page whose module cannot load still plays.

**Handing over.** The reader keeps its responses, and the session repeats the reads against them, so the peer caches and counts those
bytes with no second download. Two mistakes:

- The repeated reads ran before the session had a playhead, so the peer took the next segment for urgent. Each page fetched three segments
  from the origin instead of two, and the share of played bytes fell from 77.5% to 75.0%. The playhead alone did not repair that; see
  [players-that-read-ahead.md](players-that-read-ahead.md).
- The handover waited for pending reads, so one hanging request to the CDN kept the session, and with it balances and peers, from starting.
  A pending read is now repeated when it succeeds.
