# K293: a purchase discarded a limit that the page had set in dash.js during the lock

**Found by** a tester, which is a model, in Chromium. The page set `maxBitrate` to 500 kbit/s during playback, and after a purchase 900 kbit/s played.

**Cause.** The adapter restored the limit that it had saved when the lock began.

**Fix.** A setting that differs from the adapter's last one is the page's new limit.

**Test.** "dash.js keeps a limit that the page has set while premium was locked" in `web/test/adapters.test.js` fails without the fix. The tester's script passes.
