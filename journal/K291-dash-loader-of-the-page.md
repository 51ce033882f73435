# K291: dash.js played unverified segments if the page had extended its loader

**Found by** a tester, which is a model, in Chromium. The page called `player.extend("XHRLoader", ...)` before `attachDash`, and a CDN's other video played without any error.

**Cause.** dash.js keeps the first extension of a name and ignores later ones, so the adapter's loader was never installed.

**Fix.** When dash.js creates its `HTTPLoader`, before any request, the adapter checks that both loaders are its own, and throws otherwise. `attachDash` cannot check that itself, since only an extension sees the player's table of extensions.
A page that also extends `HTTPLoader` first, or a controller that the premium lock needs, is not noticed. The manual names those classes.

**Test.** "dash.js refuses to load if the page has extended a loader first" in `web/test/adapters.test.js` fails without the fix. The tester's script now ends at the exception, before any request, and its control passes.
