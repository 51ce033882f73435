# K25: hls.js and video.js stopped for good after 2 minutes without the manifest

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** After 125 s of status 503 for `chunkpay.manifest`, two of the four players never played.

**Cause.** The loader failed the player's request after 2 minutes, and those players give up on their first playlist.

**Fix.** The request waits until the manifest is back, the player abandons it, or the `Chunkpay` is closed. Playing without the manifest is no option,
since a CDN could then avoid verification by withholding it.

**Cost.** A manifest that always fails with 5xx, or without CORS headers, no longer ends in a fatal error of the player. The `error` events report it
throughout.

**Tests.** "plays after an outage of the manifest that lasts 20 minutes by its clock" in `web/test/loading.test.js`.
