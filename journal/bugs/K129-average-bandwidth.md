# K129: a premium rendition's average bit rate locked a free one

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** With a free rendition of 480 kbit/s at its peak and a premium one of 450 on average, Shaka and video.js stayed on the lowest
rendition.

**Cause.** The limit was the least of both attributes of the premium rendition, and these players compare it with each rendition's peak.

**Fix.** The limit is never at or below the peak of a free rendition that is under the premium one's peak.

**Tests.** "is not needed ... for a free rendition whose peak exceeds the premium average" in `web/test/entitlement.test.js`.
