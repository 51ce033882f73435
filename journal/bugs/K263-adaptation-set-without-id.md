# K263: dash.js stayed in a premium AdaptationSet that has no ID

A tester, which is a model, found it in Chromium.

**How it showed.** An MPD had its premium and its free video in two AdaptationSets without `id`, and with one codec string. With the premium set first, a viewer without premium got status 403 and no frame. With it second, a purchase unlocked nothing.

**Cause.** dash.js compares tracks by ID, codec, language and descriptors, and drops one that equals an earlier one. So the adapter had no other track to select.

**Fix.** In a title with premium renditions, the adapter gives such a track an ID before dash.js adds it. A first attempt changed the ID at the switch, which is too late.

**Tests.** "moves dash.js into an AdaptationSet ... in the title no-ids" in `web/test/entitlement.test.js` timed out without the fix. `web/test/premium-layouts.test.js` has the tester's order of the sets.
