# K126: dash.js never reached a premium rendition in its own AdaptationSet

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** A viewer who had bought premium on another device kept the free rendition of a title in ffmpeg's default layout.

**Cause.** dash.js chooses its track once, and the entitlement arrives later. The adapter changed only the limit within the track. An expiry could not
leave a premium track either.

**Fix.** When the limit changes, the adapter moves to the best track that has just been unlocked, or out of one that is locked. It considers only
tracks with the same language, viewpoint, roles and accessibility, and keeps the page's own limit.

**Tests.** "moves dash.js into an AdaptationSet that is all premium, and out of it" in `web/test/entitlement.test.js`.
