# K224: a page's check of a stitcher's keys missed hidden segments, and refused honest adverts

A tester (a model) found two faults in the page's part of [K176](K176-false-key.md), and named two more as leads. Its three finds in `watch` had twins in the page.

**How it showed.**

- With a false key and lines such as `#EXTINF:2.0.,/../index0.ts`, hls.js appended the title's segments with 16 bytes that the stitcher chose. The check saw no segment, whereas hls.js takes the text after the duration for a URI.
- An SCTE-35 tag, a date range or a comment in an encrypted advert stopped a clear title.
- By Shaka's source, it applies a key to an `EXT-X-MAP` after `METHOD=NONE`, and to an `EXT-X-PART` before the key, if they belong to the key's segment.
- A key with a DRM format was never checked, a key could cover byte ranges of an advert, and one refused or altered playlist in the title's directory admitted any key. None of these three was composed into a picture in a browser.

**Cause.** The page predicted how players read the stitcher's own text, from a list of harmless lines that was both too wide and too narrow. And each doubt about the title's playlists admitted the key.

**Fix.** The page has the rule of `watch`: keys are ordered as none, DRM and any other, and a stitched playlist may not exceed the title's own, except on whole advert files.

- A playlist that needs this exception is written again, with plain durations, no indentation, no Unicode line separator and a final line break. Each line is then one tag or one URI for every player, so all other tags can stay.
  The exception needs an advert in the playlist, so with empty `advertHosts` it does not exist.
- A key also counts for the parts and the later init sections of its segment.
- Refused playlists admit a key only if the directory serves no media playlist and no MPD. A refused premium playlist is requested again with the viewer's entitlement, since it may be the only encrypted one.
  Unlike `watch`, a page counts every status from 400 to 499 but 408 and 429 as a refusal, as it does elsewhere. It also keeps that verdict, because a refusal without CORS headers takes 1.75 s of retries to recognize.

**What remained** was K176, whose [final fix](K176-false-key.md#the-final-fix) has since replaced this rule and its tests: encrypted titles, titles whose playlists are not served, and false keys on whole advert files. By its source, video.js also keeps the key of a segment when a reloaded live playlist gives its number to another URI.
That was not run. It needs an advert host, with which K176 already allows any video.

**Cost.** A page refuses what 0.4.0 played: an encrypted advert of a clear title with byte ranges or with a variable for its host, DRM keys that only the stitcher declares, and an encrypted title whose directory serves only its clear playlists.
A title with DRM now loads one of its own playlists before its first stitched media playlist plays, and all of them if the first has no key. The download grew by 563 bytes.

**Tests.** `web/test/stitched-keys.test.js` runs in Chromium, with an encrypted advert in hls.js, Shaka and video.js. Seven of its eleven tests fail without the change.
`web/test/keys.test.js` was rewritten for the new function. It keeps the earlier cases, except that `#EXTINF:2 0.ts` now loses its hidden URI instead of being refused, which it checks with the parser of hls.js. Shaka's two cases are checked only as text.
Once, 300,000 random playlists were checked against the parsers of hls.js and video.js: neither applied a key to more than whole advert files in the 81,817 that were admitted.
Each file has one "expected failure, K176". The tester's two scripts fail before the change and pass after it.
