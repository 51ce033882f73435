# K249: a page does not lock a premium audio rendition

A tester, which is a model, found it in Chromium. 0.4.0 has it too. **It is not fixed, and no fix has been tried.**

**How it shows.** All four players select the premium audio and get status 403. Three recover, and dash.js stalls.

**Cause.** `findPremiumBitrate` reads only video Representations and the variants' own playlists, and the adapters limit only video. The lock by identity of [K248](K248-premium-below-free.md) would have to cover audio too.

**Test.** "expected failure, K249" in `web/test/renditions.test.js`.
