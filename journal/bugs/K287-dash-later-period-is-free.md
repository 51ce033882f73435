# K287: dash.js dropped a paying viewer to the free rendition at the next period

Found by a tester (a model), against the unchanged programs. It is a gap in the fixes of K126 and K263.

**How it showed.** An MPD had two periods, and premium had its own AdaptationSet with another `codecs` string. After a purchase, dash.js played premium in the first period and the free rendition in the second, without an error.

**Cause.** dash.js remembers the codec of the first track that it chooses, and chooses by it in each later period. The adapter's move to premium is not stored, because it is not the viewer's choice. The adapter forgot the lock after that move, so it did not repeat it.

**Fix.** The adapter keeps the last lock, and repeats the move in each period, until the viewer chooses a track or the player unloads the title.

**Failed attempt.** A wrapper of `player.setCurrentTrack` did not keep the viewer's choice in the next period, as the second test showed. The adapter now observes `MediaController.setTrack`.

**Test.** "keeps dash.js with premium in the next period" in `web/test/entitlement.test.js` fails without the fix. "keeps dash.js with the viewer's track in the next period" passes with and without it. The tester's script passes, with its purchase during a preload, and so do its cases of an entitlement that ends and of a viewer without premium.
