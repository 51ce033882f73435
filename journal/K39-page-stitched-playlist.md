# K39: a stitched playlist played media from unlisted hosts in a page

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** With `advertHosts: []`, hls.js played an interstitial from another host, and Shaka played segments in `data:` URIs.

**Cause.** The players of interstitials in hls.js had the plain loader, and the Shaka adapter saw only HTTP.

**Fix.** Both now ask the loader. That alone is not enough: Shaka gives an MP4 interstitial to the media element, and dash.js plays an alternative MPD
in a player of its own. So the loader also removes from a rewritten playlist each date range or event stream that names a URI on an unlisted host, and
reports `not_listed`. Refusing the whole playlist would have stopped titles that play today.

**Cost.** A page with `rewrittenPlaylists` must list the hosts of its interstitials and asset lists.

**Tests.** The cases "a stitched ..." in `web/test/forgery.test.js`.
