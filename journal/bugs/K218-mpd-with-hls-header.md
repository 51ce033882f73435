# K218: an MPD with the header of HLS bypassed a page's checks

Found by a tester (a model), who tried to break the fix of K177 with Shaka in Chromium.

**How it showed.** The stitched MPD of K177 began with the line `#EXTM3U`. Shaka followed its chaining and showed 71 foreign frames, and the page reported no error.

**Cause.** The page chooses its filter by the first line, and Shaka its parser by the URL. The filter of HLS refused only the markup of events and patches, which was a list of what is forbidden.

**Fix.** That filter writes every `<` as `%3C`, so no parser finds an element. In the other direction, an MPD that is read as HLS can name only files that the loader checks.

**Cost.** A title or a private tag of a stitched playlist shows `%3C` in place of `<`.

**Test.** "a text with the header of HLS keeps no markup ..." in `web/test/interstitials.test.js`. The tester's script waited for the title to play, which Shaka now refuses. A copy that also accepts a refusal shows no foreign frame, and still shows the bug without the fix.
