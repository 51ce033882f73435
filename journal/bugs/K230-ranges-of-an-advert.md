# K230: a stitcher composed its own video from byte ranges of an honest advert

A review by a model suggested it during [K176](K176-false-key.md), and it was then reproduced with ffmpeg against the unchanged programs. Release 0.4.0 has it too.

**How it showed.** The forgery of [K163](K163-stitcher-joined-single-bytes.md), with two ranges for each byte, was applied to one clear file on a listed advert host. ffmpeg decoded 5 foreign frames.

**Cause.** The ranges of the title's files were checked, but an advert's only had to have 64 bytes. No manifest says where its segments start.

**Fix.** A range of an advert must start at an index, or have 64 bytes or more from the start of the file or of a segment, which is recognized by its first bytes. So the stitcher gets only prefixes of real segments, as it does of the title's files.
The request is checked, for the reason given in K163. In HLS, `watch` therefore relays each advert to which some player might apply a range, as it already did for those of an MPD.
It reads the whole range first, because a player would resume a broken response in the middle of a segment. It also serves an unknown URL on an advert host, so that the player's playlist stays valid after a restart.

**Rejected.** Refusing all ranges would stop honest adverts in single files. Limiting the number of ranges that do not follow each other still allows a small picture, since a film can have dozens of adverts.
Allowing any TS packet as a start would let the stitcher choose among packets with one byte of payload.

**Cost.** An advert's range is refused if it is encrypted as a whole, or if it is an I-frame in the middle of a TS segment. In a page, that also applies to the advert's own playlist. `watch` holds each range in memory, up to 64 MiB.

**Tests.** `TestRangeOfAStitchedAdvertStartsASegment` and "a range must start a file ..." in `web/test/advert-ranges.test.js` fail without the fix. That file and `TestPackagedAdvertsWithRangesPlayInAStitchedDocument` show that the four players
and ffmpeg still play adverts in single files. The reproduction now decodes no foreign frame. No picture was composed in a browser.

**After a second test.** A tester (a model) composed a video in dash.js with a space at the end of each `mediaRange`. The page could not parse that header and skipped its check, and the browser then trimmed it.
A page now refuses an advert's range that it cannot parse. `watch` refuses such an MPD, but passed on other forms of the header, such as a list. It now removes them, so the player gets the whole file.
Both tests have these forms, and failed without the change. The tester's script passes.

**A regression of this fix,** found by the same tester. `watch` waited for a relayed advert as for the title, so an advert host that answered 503 stalled playback for 5 minutes a segment. A stitched HLS advert now gets one attempt,
without the delays for a failed host, and only a broken body is repeated, for 5 s. `TestOutageOfAnAdvertHostReachesThePlayer` failed without the change, and the tester's script passes.
