# K122: a cached manifest stopped hls.js and video.js after a new publication

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** With `max-age=60` on the manifest, a title that was published again failed at its first playlist, with a fatal error.

**Cause.** After the mismatch, the loader discarded the manifest and answered 502. These two players never repeat a top playlist.

**Fix.** The loader itself repeats a playlist once, after it has refreshed the browser's cache and, for the first playlist, the manifest. It also does
so if the old manifest does not list that playlist.

**Cost.** A forged playlist is requested twice before it is reported.

**What remains.** If the top playlist is equal in both publications, it matches the cached manifest, and the page keeps that one. The changed files
are then refused until the cached manifest has expired and the title is opened again.

**Tests.** "plays a title that is published again while its old manifest is cached" in `web/test/loading.test.js`.
