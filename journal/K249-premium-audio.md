# K249: a page does not lock a premium audio rendition

A tester, which is a model, found it in Chromium. 0.4.0 has it too. **It is fixed only for dash.js,** the one player that stalled.

**How it shows.** All four players select the premium audio and get status 403. Three recover, and dash.js stalls.

**Cause.** The lock read only video Representations and the variants' own playlists, and the adapters limited only video.

**Fix.** A second limit is the lowest premium audio Representation above the free ones, and the adapter of dash.js applies it as `maxBitrate.audio`. In the tester's case, all five pages now play, and dash.js has no error.

**What remains.** The other players still meet status 403, and the limit covers neither a stitched MPD nor an AdaptationSet that is all premium. An HLS variant with premium audio is not counted as premium,
since a ladder that lists each video with both audio groups would then lose its free variants too, as in [K248](K248-premium-below-free.md).

**Tests.** `web/test/premium-layouts.test.js`, and "expected failure, K249" in `web/test/renditions.test.js`.

That test timed out on a quiet host. The limit had been lifted, but dash.js takes no sample of the throughput from a response with one progress event and no `Timing-Allow-Origin`, and the test's segments had 8 kB.
They now have 40 kB and cross a link of 1.5 Mbit/s. The assertions are unchanged, and a reviewer (a model) judged the test as strict.
