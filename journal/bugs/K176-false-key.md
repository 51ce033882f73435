# K176: a stitcher composes its own video with a false AES key and IV

A review by a model suggested it during K163, and it was then reproduced with ffmpeg against the unchanged programs.

**How it showed.** A stitched playlist named the first 192 bytes of a clear segment many times, under a key of its own and with another IV each time. Each decrypted to 10 chosen bytes of video, a TS header, and noise
that the header declared as stuffing. ffmpeg decoded 5 foreign frames through `watch`.

**Cause.** In CBC, the IV sets the first 16 bytes of the plaintext. The segments were verified, but not what the player did with them.

The [final fix](#the-final-fix) is at the end. Three narrower ones came first, and none of their code is left.

## Earlier fixes

**First fix.** `watch` and the page refuse a stitched playlist with a key for whole segments unless a signed playlist has one too. They read the signed playlists from the title's directory, and only when they meet such a key.
A `SAMPLE-AES` key without a DRM format counts too, since video.js applies it to whole segments.

**What remained.** The manifest records nothing about keys, and a public one must not reveal them.

- For an encrypted title, the stitcher is still trusted with keys. Allowing only the signed IVs was considered, and is not enough: the stitcher can search for a key that yields a TS header, about 2^40 trials
  once, and then for one key for each byte of its video. Allowing only the signed key URI would refuse the stitchers that give each viewer their own. A full fix needs a signed commitment to each key, which published titles lack,
  and a hook for the keys that players load by themselves.
- If the title's directory serves no media playlist or MPD, nothing says whether the title is encrypted. A CDN that rewrites them in place can also add a key to them. A refusal would stop the encrypted titles that play there today.
- With any advert host, the stitcher can compose a video from whole files of that host. With one file of 192 bytes, ffmpeg decoded 15 foreign frames, so the refusal of byte ranges described below only narrows this.
  A key on the advert host would not help, since the IV alone is enough, and an honest stitcher must set IVs because it renumbers segments. A full fix would refuse all encrypted adverts of clear titles, which 0.4.0 played,
  or fetch and decrypt each one first. `TestStitcherCannotChooseTheIVsOfAWholeAdvertFile` is expected to fail.

**Cost.** In a page, an encrypted advert of a clear title needs absolute URLs. An encrypted title loads one signed playlist before its first stitched media playlist plays.

**Tests.** `TestStitcherCannotAddAKeyToAClearTitle`, and "a stitched playlist cannot add a key ..." in `web/test/loading.test.js`. The reproduction now decodes no foreign frame. No web player was tried with it.
`TestStitcherCannotReplaceTheKeyOfAnEncryptedTitle` and "expected failure, K176" show what remains. Three tests of stitched keys in `forgery_test.go` now sign a title that has a key, with the same assertions.

**Two faults of this fix in `watch`,** found by a tester (a model). One status 503 for the signed playlist admitted the key, so that read now waits as in any outage, and fails closed.
And an honest advert with a key stopped a clear title, which 0.4.0 played. `watch` has written the text itself, so there it now ignores a key that applies only to adverts.
`TestOutageDoesNotAdmitAFalseKey` and `TestAdvertOfAClearTitleMayHaveAKey` failed without these changes, and the tester's scripts pass.

The page had both faults too. Its first exception for adverts was faulty, and [K224](K224-false-keys-in-a-page.md) replaced it. It waits through an outage of a signed playlist.
A refusal without CORS headers looks like a network error, so that counts as a refusal if the manifest loads again at that moment.

**Three more ways past the check in `watch`,** found by a tester (a model) with ffmpeg: a false key on byte ranges of an honest advert, `SAMPLE-AES` with a DRM `KEYFORMAT`, which ffmpeg ignores, and one status 500 for the signed playlist, which turned the check off for the run.
Each was an exception that admitted the key, so `watch` now refuses by default. Keys are ordered as none, DRM and any other, and a stitched playlist may not exceed the title's own, except on whole advert files. Any error refuses.
A missing or forbidden playlist admits a key only if all media playlists are so, and only for that request. A rewritten playlist counts by its keys, so the hash is no longer checked: a mismatch used to admit the key anyway.

This refuses three things that 0.4.0 played: an encrypted advert with byte ranges in a clear title, DRM keys that only the stitcher declares, and an encrypted title whose directory serves only its clear playlists or answers with a status such as 400.
A title whose playlists are not served costs one request for each of them per stitched playlist with a key.
`TestKeyOfAnAdvertCannotCoverAByteRange`, `TestStitcherCannotAddAKeyToAClearTitle`, whose DRM case expected status 200 before, `TestOutageDoesNotAdmitAFalseKey` and `TestMissingOrRewrittenPlaylistOfAClearTitleDoesNotAdmitAKey` failed without the change. The tester's three scripts pass.

## The final fix

The earlier fixes asked whether the title may have a key, and then gave the player the stitcher's tags. Now a player gets no key tag of the stitcher at all.

**Rule.** The encrypted segments of a stitched playlist must be a subsequence of one signed playlist, with its ranges and init sections. `watch` and the page write the signed key tags for them, with explicit IVs,
and with the stitcher's first URI for each signed URI. They also write each `EXTINF`, range and init section anew, and omit the tags that players combine with keys in different ways. The playlist must be complete, and reaches the player with `EXT-X-ENDLIST`, since each reload could repeat a segment.
Any other key refuses the playlist, and so does any failure to read and verify the signed one. The one exception is a playlist that an advert host serves, which can show any video without a key.

**Why it is safe.** What a player decrypts is a part of what it would decrypt in the unstitched title, with the same method, IVs and grouping under keys. The stitcher still chooses the bytes of each key, as a key server does ([K34](K34-unverifiable-requests.md)).
A false key gives noise, and each further chosen byte multiplies the search for it by 256. Nothing depends on how a player reads the stitcher's key tags, because it never sees them.
A DRM key without an IV gets none. ffmpeg then takes the media sequence number, so that tag is omitted too.

**Key tables.** A CDN that stitches in place serves no signed playlist, and keys for each viewer would have stopped there. So `publish` writes the encrypted segments of each playlist into `chunkpay.pages/`, without the keys' URIs and without queries.
A table is a listed file in the syntax of a playlist, so it needs neither a new version of the manifest nor a second parser. A manifest without tables falls back on its playlists, which must match their hashes.

**Rejected.** Comparing the stitcher's tags with the signed ones would again depend on the players' parsers, and would refuse a stitcher that forgets explicit IVs, which now plays. Allowing each segment once in any order
lets a stitcher alternate between two keys, each of which ffmpeg then loads again. Checking the key itself needs a hook that players do not offer, and `publish` often lacks the key.

**Cost.** These played in 0.4.0 and are refused: encrypted adverts, a DRM system that only the stitcher declares, reordered encrypted segments, an encrypted playlist that is still growing, `urn:mpeg:dash:sea`, and an encrypted title of an earlier release whose directory
rewrites or withholds its playlists. The changelog has the step for each. An encrypted rendition loads its table before it plays, and a refusal loads all tables. The page's download grew by 1,528 bytes.

**Tests.** `internal/media/playlist/testdata/keys.txt` has 15 cases with their exact output, which both implementations run. `TestStitcherChoosesOnlyTheKeyURIOfAnEncryptedTitle`, `TestStitcherCannotGiveAnAdvertAKey` and
`TestMissingOrRewrittenPlaylistOfAClearTitleDoesNotAdmitAKey` cover the three remainders in `watch`, and fail without the change. In `web/test/stitched-keys.test.js`, hls.js, Shaka and video.js play an encrypted title around a clear advert although the stitcher gives false IVs.
`web/test/keys.test.js` checks 20,000 seeded playlists against the parser of hls.js. With ffmpeg, each of the three remainders gave 15 foreign frames before the change, and none after it. No real DRM system was run.

**A regression of the final fix,** found by a tester (a model). A title without key tables was refused if the paths of its segments had an imported variable. `watch` and the page now take the variables from the signed top playlist.
`TestSignedKeysAreFoundInEveryFormOfTitle` has such a path, and failed without the change. `web/test/signed-imports.test.js` shows the page's part, and also fails without it.
The same tester found that `watch` read a key table only from the title's own directory, so that an outage of that CDN stalled the title. It now also tries the signed base URLs, as for the manifest's pages.
`TestKeyTableComesFromASecondCDNInAnOutage` timed out without the change, and the tester's script passes.

A stitcher's `EXT-X-SESSION-KEY` is left as it is. By its source, VLC only preloads that key, and applies neither it nor its IV to a segment. VLC was not run.

**Three more regressions,** found by a tester (a model). `watch` refused a stitched, encrypted title after one status 500 for its key table. In an outage of the title's host, it took a playlist that a stitcher on another signed base URL
had rewritten for a forgery, and it never tried a third base URL. The table was read like a playlist of the player, which may repeat a request, and with one alternative only. Status 500 for it is now an outage of that host.
An alternative that refuses a file or serves other bytes is passed over for the next one, and that also holds for the playlists of a title without a stitcher. The cost is that a lasting status 500 delays the refusal by 5 minutes.
All four cases of `TestKeyTableIsReadDespiteFaultsOfTheCDNs` failed without the change, and the tester's script passes in its three modes.
`TestOutageDoesNotAdmitAFalseKey` expected the refusal after status 500. It now expects the signed IV at the first request, as after 503, and still the refusal for a clear title.
