# K122: a cached manifest stopped hls.js and video.js after a new publication

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** With `max-age=60` on the manifest, a title that was published again failed at its first playlist, with a fatal error.

**Cause.** After the mismatch, the loader discarded the manifest and answered 502. These two players never repeat a top playlist.

**Fix.** The loader itself repeats a playlist once, after it has refreshed the browser's cache and, for the first playlist, the manifest. It also does
so if the old manifest does not list that playlist.

**Cost.** A forged playlist is requested twice before it is reported.

**After a second test.** A tester (a model) published a title again with an equal top playlist. That matched the cached manifest, which the page then
kept, and no player showed a frame. Until the first segment is looked up, the loader now accepts a later manifest if every playlist that it has verified
also matches that one. After any later mismatch, it refreshes the manifest in the browser's cache, once for each title.

**Equal playlists.** If every playlist was equal in both publications, as an MPD may be, the changed segments were refused until the title was opened again. The request for the manifest that already followed such a
mismatch now replaces it, if the later one has every playlist, init section and index that the player has received. The loader then verifies the segment again, as it does for every request that the change has overtaken.
A stitched playlist is not verified, so there an unlisted segment causes that request too. An ordinary opening still sends no `Cache-Control`.

A new session would get chunks of the earlier manifest from pending reads, under IDs that now name other bytes, and would start `spent` and its limit from 0. So the page keeps the session for the account, switches its peers off, and plays the rest from the origin.
That is the cost, besides a wait of up to 5 s for the manifest before the first mismatch is reported. A player that has an init section which the later publication changes still gets `integrity`, since it could not be trusted to decode the later segments.

That wait at first hid a mismatch from the page if the player abandoned its request meanwhile. The loader now reports it.

**A regression of that fix,** found by a tester (a model) in Chromium. The page took any other root for a later one. A stale edge that answered for 0.7 s made hls.js and video.js show 182 frames of the withdrawn version,
or stop for good. A manifest has no date, so after the first request for a segment the page now accepts a root only if its `Last-Modified` is later than that of the current one. That header needs no CORS exposure.

**What remains.** Without that header, or with equal dates, the page cannot order two publications. It keeps its manifest and refuses the other's segments, as 0.4.0 does. A complete fix needs a signed date in the manifest.

**A fix that was undone.** Fetching the root with the cache mode `no-cache` made such a title play at once. But the browser then sends `Cache-Control: max-age=0` at every opening, so a CDN that obeys it would pass a premiere's
whole audience to the origin. `web/test/differential.js` forbids that header, and failed. `no-store` and `reload` send a stronger one, and `only-if-cached` works only on the page's own origin.

**Tests.** In `web/test/loading.test.js`: "plays a title that is published again while its old manifest is cached" and "a cached manifest is replaced ...".
`web/test/publication.test.js` covers equal playlists with all four players, and a stale edge. Its CDN now sends `Last-Modified`, and its expected failure shows the remainder.

The test "a title that is published again before Play ..." timed out in some runs, with and without this change. Its second uploader buffered only 4 s ahead, as a viewer
does that waits for peers. Both uploaders now fill their buffer with `originOnly`, and then switch peers on. The assertions are unchanged.

**Only one search.** A tester (a model) let the CDN's copy of the earlier manifest expire 1 s after the first segment. The page's only search had got that copy, so hls.js and video.js failed every later request.
A mismatch now repeats a search that has found nothing, after at least 0.5 s. The cost is up to two requests a second for the manifest from a page whose segments do not match, and 57 bytes of the download.
The test "it is found although the CDN answers the first search with the earlier manifest" timed out without the change, and the tester's script passes.

**Ended** by a [signed publication number](../decisions/publication-number.md). The page no longer reads `Last-Modified`, and the tests in `web/test/publication.test.js` pass without that header and with a wrong one.
