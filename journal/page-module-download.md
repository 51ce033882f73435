# Two faults in the download of the module

Both were leads of a tester (a model). The first then showed in a test with two tabs.

**How it showed.** Of two tabs that started together in a new private profile, one reported `wasm_unavailable` ("Response body loading was aborted"),
and never used peers. And `close()` did not resolve while the download hung.

**Cause.** The page tried the download once. The likely reason for its failure is that Chromium could not write the response to the cache entry that
both tabs shared; that was not confirmed. `close()` waited for the start of the session, which waited for the module.

**Fix.** After a network error the page downloads the module once more, without the cache. The start of a session ends when its `Chunkpay` closes.

**Tests.** The last two tests of `web/test/loading.test.js`.
