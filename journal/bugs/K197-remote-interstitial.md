# K197: Shaka 5.0 played a stitcher's interstitial through a remote element

Found by a tester (a model), with Shaka 5.0.0 and its XLink processing on. It is a remainder of K39.

**How it showed.** An `Event` held an element with `xlink:href`, and the remote element named an MP4 on an unlisted host. Shaka showed 72 foreign frames, and the page reported no error.

**Cause.** The page checks each document by itself, and checked URIs only below an `Event` of the same document.

**Fix.** Only a period, an adaptation set, a segment list and an event stream keep `href`, as in the standard. The subset of K177 also drops a remote element that the standard does not have.

**Test.** "a stitched MPD keeps no URL ..." in `web/test/loading.test.js`. The tester's script now shows no foreign frame.
