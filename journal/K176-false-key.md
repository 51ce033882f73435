# K176: a stitcher composes its own video with a false AES key and IV

A review by a model suggested it during K163, and it was then reproduced with ffmpeg against the unchanged programs.

**How it showed.** A stitched playlist named the first 192 bytes of a clear segment many times, under a key of its own and with another IV each time. Each decrypted to 10 chosen bytes of video, a TS header, and noise
that the header declared as stuffing. ffmpeg decoded 5 foreign frames through `watch`.

**Cause.** In CBC, the IV sets the first 16 bytes of the plaintext. The segments were verified, but not what the player did with them.

**Fix.** `watch` and the page refuse a stitched playlist with a key for whole segments unless a signed playlist has one too. They read the signed playlists from the title's directory, and only when they meet such a key.
A `SAMPLE-AES` key without a DRM format counts too, since video.js applies it to whole segments.

**What remains.** The manifest records nothing about keys, and a public one must not reveal them.

- For a title that uses AES-128, the stitcher is still trusted with keys. Allowing only the signed IVs was considered, and is not enough: the stitcher can search for a key that yields a TS header, about 2^40 trials
  once, and then for one key for each byte of its video. Allowing only the signed key URI would refuse the stitchers that give each viewer their own. A full fix needs a signed commitment to each key, which published titles lack,
  and a hook for the keys that players load by themselves.
- If the title's directory does not serve the signed playlists, as on a CDN that rewrites them in place, nothing signed says whether the title is encrypted. A refusal would stop the encrypted titles that play there today.

**Cost.** In a page, an encrypted advert of a clear title needs absolute URLs and standard tags. An encrypted title loads one signed playlist before its first stitched media playlist plays.

**Tests.** `TestStitcherCannotAddAKeyToAClearTitle`, and "a stitched playlist cannot add a key ..." in `web/test/loading.test.js`. The reproduction now decodes no foreign frame. No web player was tried with it.
`TestStitcherCannotReplaceTheKeyOfAnEncryptedTitle` and "expected failure, K176" show what remains. Three tests of stitched keys in `forgery_test.go` now sign a title that has a key, with the same assertions.

**Two faults of this fix in `watch`,** found by a tester (a model). One status 503 for the signed playlist admitted the key, so that read now waits as in any outage, and fails closed.
And an honest advert with a key stopped a clear title, which 0.4.0 played. `watch` has written the text itself, so there it now ignores a key that applies only to adverts.
`TestOutageDoesNotAdmitAFalseKey` and `TestAdvertOfAClearTitleMayHaveAKey` failed without these changes, and the tester's scripts pass.

The page had both faults too. It does not write the text, so it ignores a key only if URLs on advert hosts and a few plain tags follow it before `METHOD=NONE`, as `web/test/keys.test.js` shows. It waits through an outage of a signed playlist.
A refusal without CORS headers looks like a network error, so that counts as a refusal if the manifest loads again at that moment.
