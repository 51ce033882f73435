# K178: a stitched advert broke a page's premium limit in DASH

Found by a tester (a model), with dash.js and Shaka against the unchanged package.

**How it showed.** An advert whose Representations reused the title's IDs held a free viewer at the lowest rendition. With `--premium 'main.mpd#2 period=1'`, a pre-roll left nothing locked, and the player requested premium segments.

**Cause.** The page looked up the IDs and period numbers of the stitched text in the manifest, which has those of the signed MPD.

**Fix.** In a stitched MPD, a Representation is premium if the file of its first segment is. For a list, which may share segments with a free rendition, the middle and the last count too; no test covers that.

**Cost.** The first playlist of a stitched title with premium renditions waits for a page of the manifest.

**Tests.** "limits only the premium rendition of a stitched MPD ..." in `web/test/entitlement.test.js`.
