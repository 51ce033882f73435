# K37: dash.js bypassed verification for a low-latency MPD

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** With `availabilityTimeComplete="false"` in a signed static MPD, dash.js showed 82 forged frames and no error.

**Cause.** dash.js loads such segments with its `FetchLoader`, and the adapter extended only `XHRLoader`.

**Fix.** The adapter extends both, and verifies every type of request other than steering, licences and reports. Refusing the attribute in `publish`
would not have helped published titles.

**Cost.** Such a segment reaches the decoder whole, and not in parts. A published title is complete, so no latency is lost.

**Tests.** "a low-latency MPD" in `web/test/forgery.test.js`.
