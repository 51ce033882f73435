# K248: a premium ladder below the free one stops viewers without premium

A tester, which is a model, found it in Chromium. **It is fixed only for video.js with HLS.**

**How it shows.** With free H.264 at 300 and 900 kbit/s and premium VP9 at 210 and 630, Shaka fails with status 403, and video.js stays at 0 s. hls.js plays.

**Cause.** The lock is one bit rate, the lowest premium one. If that is below every free rendition, the adapters exclude all, and the players fall back to a locked one.

**Fix.** If the limit leaves no playlist, the adapter of video.js locks the premium ones by their URL. It keeps the limit otherwise, since that also covers a steered copy whose URL it does not know.

**What remains.** No fix was tried for Shaka or for DASH, where the adapters do not have a rendition's URL. Shaka's source shows that its adapter's hook on automatic quality could not fix the tester's case: of two codecs with equal resolution, Shaka keeps only the lower bit rate, before that hook runs. `publish` could refuse such a ladder, but that would not help a published title.

**Tests.** `web/test/premium-layouts.test.js` has the test of the fix. Its three expected failures play the remaining cases in Chromium, so a fix in an adapter would end them.
