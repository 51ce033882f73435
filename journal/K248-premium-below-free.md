# K248: a premium ladder below the free one stops viewers without premium

A tester, which is a model, found it in Chromium. **It is not fixed, and no fix has been tried.**

**How it shows.** With free H.264 at 300 and 900 kbit/s and premium VP9 at 210 and 630, Shaka fails with status 403, and video.js stays at 0 s. hls.js plays.

**Cause.** The lock is one bit rate, the lowest premium one. If that is below every free rendition, the adapters exclude all, and the players fall back to a locked one.

**A possible fix.** The adapters could lock each rendition by its identity, or `publish` could refuse such a ladder. The first changes the interface of all four adapters, and the bug was found too late to test that.

**Test.** "expected failure, K248" in `web/test/renditions.test.js`.
