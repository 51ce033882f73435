# Time to the first frame in a browser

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

## Result

| added CDN latency | later than plain, before | after | after, with `preload()` |
| --- | --- | --- | --- |
| 0 ms | 456 ms | 392 ms | 201 ms |
| 30 ms | 497 ms | 270 ms | 166 ms |

A second run at a load average of 24 to 32 gave 357 and 220 ms, or 203 and 127 ms with `preload()`. Why the gap is larger with no latency
is not known; that case always runs first.

On this host the target is missed without `preload()`, and about met with it. What remains is processor time in a new tab, mostly
compilation and the start of the Go runtime, which a loaded host stretches. It has not been measured on an idle one.

Raising the measurement's scheduling priority did not reduce the noise.

Not tried: playing the first segment through a small TypeScript verifier while the module loads. It would remove most of the rest, but the
manifest format would then have two implementations, in the code that decides what may be played.
