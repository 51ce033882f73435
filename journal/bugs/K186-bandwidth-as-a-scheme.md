# K186: a stitcher played media from any host through `watch`, with `bandwidth="http:"`

Found by a tester (a model), with ffmpeg against the unchanged `watch`. It is a remainder of [K39](K39-stitched-playlist-in-watch.md).

**How it showed.** An unused template had `media="$Bandwidth$//HOST/…"`. ffmpeg inserted the attribute's text, and decoded 15 of 15 frames from the unlisted host.

**Cause.** The restriction listed tags and elements, but passed their attributes and descriptors on unless it knew them to be harmful. It also kept the MPD chaining of [K177](K177-mpd-chaining.md).

**Fix.** `restrict_vocabulary.go` lists the attributes of both formats with a type, the children of descriptors, and the schemes of properties and events. Everything else is dropped.
A value is a checked URL, a number, text that cannot name a host, or an identifier from which no player loads media. The URIs of a playlist are checked in the text that the player gets.
Reading suggested four more forms, which are refused but were not tried on a player: an empty or missing `bandwidth`, a scheme in `S@t`, an MPD inside a tag of a playlist, and a preload hint with the two types `PART` and `KEY`.
Seven templates that hide a host behind dot segments did not work in ffmpeg 5.1.

**Cost.** A player no longer sees a stitcher's private attributes, properties and events. An unlisted `EssentialProperty` is replaced by one that no player knows, so its parent is skipped.

**Tests.** Six new cases of `TestStitchedDocumentCannotNameUnverifiedMedia`, and `TestRestrictedMPDKeepsOnlyKnownSchemesAndAttributes`. The case of the long line now pads a listed attribute, since an unlisted one is dropped.
The tester's script passes.

A tester (a model) showed that the refusal of `<` stopped an honest playlist with `#EXTINF:1.0,<untitled>`, which 0.4.0 played. It now becomes `%3C`, as in a page.
`TestRestrictedPlaylistHasNoMarkup` replaces the case of the MPD inside a tag, with the same input, and failed before. That case also still goes through `watch`, which must serve no markup. The tester's script passes.
