# K249: a page does not lock a premium audio rendition

A tester, which is a model, found it in Chromium. 0.4.0 has it too. **It is fixed for all four players, apart from the cases below.**

**How it showed.** All four players selected the premium audio and got status 403. Three recovered, and dash.js stalled.

**Cause.** The lock read only video Representations and the variants' own playlists, and the adapters limited only video.

**Fix.** The ladder of [K248](K248-premium-below-free.md) also has the audio Representations, of a stitched MPD too, and takes an HLS variant for premium if the default rendition of its audio group is.
dash.js also leaves an audio AdaptationSet that is all premium. video.js plays only the first Representation of a language, so its adapter moves a free one there.

**What remains.**

- The adapters do not change the language. A player that selects one without a free rendition, as a default may make it, gets status 403.
- Premium audio with the bit rate and the codec of a free Representation is not locked, because a premium language would otherwise lock the free ones.
- If the default of every HLS audio group is premium, no variant is locked, and hls.js and video.js play nothing without premium.
- video.js cannot switch between audio groups whose renditions have different names, as Shaka Packager gives them without `hls_name`. It stalls when a purchase unlocks the other group. Before the fix, such a title did not start without premium.
- video.js has no way to change the audio Representation during playback, so it keeps its first choice after a purchase and after the entitlement's end.

**Tests.** `web/test/premium-layouts.test.js` and `web/test/renditions.test.js`, with an expected failure for each remaining case.

The test "dash.js selects premium audio only with an entitlement" timed out on a quiet host. The limit had been lifted, but dash.js takes no sample of the throughput from a response with one progress event and no `Timing-Allow-Origin`, and the test's segments had 8 kB.
They now have 40 kB and cross a link of 1.5 Mbit/s. The assertions are unchanged, and a reviewer (a model) judged the test as strict.

**Ended** by [the playlist filter](../decisions/premium-filter.md), which replaces the fix above. A premium language is not in the playlist, video.js reloads when the entitlement starts or ends, and `publish` refuses a title whose only audio is premium.
video.js still cannot adapt between audio groups with different names, with or without chunkpay.
