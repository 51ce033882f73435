# K39: a stitched playlist played media from unlisted hosts in a page

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** With `advertHosts: []`, hls.js played an interstitial from another host, and Shaka played segments in `data:` URIs.

**Cause.** The players of interstitials in hls.js had the plain loader, and the Shaka adapter saw only HTTP.

**Fix.** Both now ask the loader. That alone is not enough: Shaka gives an MP4 interstitial to the media element, and dash.js plays an alternative MPD
in a player of its own. So the loader also removes from a rewritten playlist each date range or event stream that names a URI on an unlisted host, and
reports `not_listed`. Refusing the whole playlist would have stopped titles that play today.

**Cost.** A page with `rewrittenPlaylists` must list the hosts of its interstitials and asset lists.

**Tests.** The cases "a stitched ..." in `web/test/forgery.test.js`.

**After a second test.** A tester (a model) got an MP4 past the filter with `<EventStream value="/>" ...>`, which a regular expression took for an empty
element. A comment or CDATA with an end tag, the attribute name `_url` and UTF-16 also made Shaka request the unlisted host. The cause was that the player
parsed the stitcher's bytes, and the filter only predicted the result.

The loader now parses the MPD, checks the tree, and gives the player a new serialization that has only elements, attributes and escaped text. A document that
is not well-formed is reported, and the player gets an empty one. `PatchLocation` is removed, because a patch could change a checked URI.

In HLS, each occurrence of an asset attribute's name is checked, even inside another value, and its value must end where all players end it. A URI must start
with a literal HTTP host or a plain path segment, since `data://ads.example.com/,...` has a listed host too. An HLS playlist with the markup of a DASH event is
refused. Removing only those lines left malformed XML, with which Shaka neither played nor failed. The HLS forms came from reading, and were not tried on a player.

The cost is one more parse of a stitched MPD, which must now be well-formed UTF-8. The tests are "a stitched event ..." in `web/test/forgery.test.js`, and
`web/test/interstitials.test.js`.
