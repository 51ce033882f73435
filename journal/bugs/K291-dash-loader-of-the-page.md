# K291: dash.js played unverified segments if the page had extended its loader

**Found by** a tester, which is a model, in Chromium. The page called `player.extend("XHRLoader", ...)` before `attachDash`, and a CDN's other video played without any error.

**Cause.** dash.js keeps the first extension of a name and ignores later ones, so the adapter's loader was never installed.

**Fix.** When dash.js creates its `HTTPLoader`, before any request, the adapter checks that both loaders are its own, and throws otherwise. `attachDash` cannot check that itself, since only an extension sees the player's table of extensions.

**What remains.** The check is itself an extension. A second tester (a model) showed that a page which also extends `HTTPLoader` first still plays unverified video, and that the check makes dash.js ignore a page's later extension of that class, which used to work.
The fix stays, because unverified video is the worse fault. An earlier extension of a controller that the premium lock needs is not noticed either. The manual names those classes. No further fix was tried. "expected failure, K291" shows both cases.

**Test.** "dash.js refuses to load if the page has extended a loader first" in `web/test/adapters.test.js` fails without the fix. The tester's script now ends at the exception, before any request, and its control passes.

**Ended.** The adapters no longer rely on their hooks being installed: [each stops at a buffer that the loader has not returned](../decisions/verified-buffers.md).
The check through `HTTPLoader` is deleted, so a page's extension of that class works again. `web/test/extensions.test.js` replaces both tests above.
