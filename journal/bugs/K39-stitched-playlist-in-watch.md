# K39: a stitched playlist played segments from unlisted hosts in `watch`

Found by a tester (a model), with ffmpeg against the unchanged programs.

**How it showed.** A segment after `#EXT-X-GAP`, or after a lone CR in a comment, was loaded by ffmpeg from a host that is no advert host. A `data:` URI was accepted too.

**Cause.** The check covered the references that our parser found, and players find others.

**Fix.** Gaps and preload hints are references, and are checked. A relative one stays, since packagers write `gap.mp4`, and it leads to the viewer, which
answers 404. Only a key may have a scheme other than HTTP. `CheckUnambiguous` refuses text that players read in different ways: control characters, repeated URI
attributes, tags that only start like a known one, a URI that is both a variant and a segment, a DOCTYPE, and MPD elements in another case. A stitched
playlist is always written anew, and a stitched MPD is parsed again after its rewrite, because a template can compose a host from `$RepresentationID$`.

A stitcher could also name an unlisted file under the title's base as a segment and again as a key, which got it relayed. Such a key now passes only if it has 16 bytes.

**Cost.** A stitched MPD is parsed twice. A stitched playlist whose absolute gap URI is on an unlisted host is refused.

**Test.** `TestStitchedDocumentCannotNameUnverifiedMedia`.

**After a second test.** A tester (a model) got three more forms past the first fix, which that test now has too.

- ffmpeg takes `\"` for an escaped quote, and so found a second `URI`. Searching for known tricks was the wrong approach: a tag with a URI must now match a strict grammar.
- Unlisted segments of 16 bytes each passed as keys, and ffmpeg joined them. A URL that any playlist names as media is never a key, and nothing is after an MPD.
- libxml2 joins the text around a child element of `BaseURL`, and our parser ignored it. Such an element is refused.

**After a third test.** A tester (a model) got four more forms through: a host composed from `$RepresentationID$` in a template that ffmpeg selects and our parser does not (two forms), markup
in UTF-7, and a URI of over 4,095 bytes that ffmpeg truncates to its user information. Both earlier fixes had failed for one reason: they predicted what a player would load, and then gave it the stitcher's bytes.

`playlist.Restriction` now writes the document again from a list of known tags and elements, in UTF-8 and without comments. It checks the text that the player gets, and each URL in it by itself,
whether or not it is used. A URL must start with an allowed host and a slash, or with a path segment that cannot become a scheme or a host. No choice or combination of such URLs
leaves the viewer and the advert hosts, and the viewer serves only what it has verified. This replaces the second parse of the MPD.

Reading suggested more forms, which are refused too but were not tried on a player: a `URI` on `EXT-X-STREAM-INF`, a doubly escaped entity in a `BaseURL`, and a byte range of the stitcher's own text as a segment.

The cost is that a player no longer sees a stitcher's private tags and elements. `TestRestrictedPlaylistKeepsOnlyKnownTags` and `TestRestrictedMPDKeepsOnlyKnownElements` show what stays, and
`TestEveryPackagedFormPlaysAsFromTheCDN` now also plays each form of ffmpeg and Shaka Packager as a stitched document. No commercial stitcher was available.
Only ffmpeg was run as a player.
