# K127: a hung or broken download of the module blocked a page

Found by two testers (models), with Chromium against the unchanged package.

**How it showed.** After one request for the module got no answer, `close()` and every later title's `getQuote()` stayed pending. And of two tabs that
started together in a new private profile, one reported `wasm_unavailable` ("Response body loading was aborted"), and never used peers.

**Cause.** All titles of a page share one download, which had no timeout and no second attempt. `close()` waited for the start of the session, which
waited for the module. The likely reason for the second fault is that Chromium could not write the cache entry that both tabs shared; that was not
confirmed.

**Fix.** A download ends after 20 s without a byte. After that or a network error, the page downloads the module once more, without the cache. The
start of a session ends when its `Chunkpay` closes.

**Tests.** The last three tests of `web/test/loading.test.js`.
