# K272: dash.js before 5.3 stopped after a purchase of premium in single files

A tester, which is a model, found it in Chromium with dash.js 5.0.3, 5.2.0 and 5.2.1.

**How it showed.** A viewer without premium got an error at the start of a title with `SegmentBase`. After a purchase, playback stopped at the end of the buffer.

**Cause.** These versions read the index of every Representation once, at their start. The origin refuses every byte of a premium file, so that Representation had no segments when the purchase unlocked it.

**Fix.** In those versions, the adapter withholds a locked Representation that has an index. After a purchase it has dash.js read the indexes again, and lifts the limit only once they have arrived. If that fails, the free renditions play on.

**Tests.** "dash.js 5.2 ..." in `web/test/adapters.test.js` uses a stub of the player, since the browser tests have only version 5.3. The tester's script passes with the real 5.0.3 and 5.2.0.
