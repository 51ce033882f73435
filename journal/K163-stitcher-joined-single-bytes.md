# K163: a stitcher composed its own video from single bytes of a verified file

A tester (a model) suggested it from reading, and it was then reproduced with ffmpeg against the unchanged programs. Release 0.4.0 has it too.

**How it showed.** A stitched playlist had one segment for each byte of a foreign video, each an `EXT-X-BYTERANGE` of length 1 in a segment of the title. ffmpeg joined them, and decoded 5 foreign frames.

**Cause.** Every byte was verified, but the stitcher chose the ranges freely.

**Fix.** A range of media in a stitched document must have an end and at least 64 bytes, which is less than any MP4 fragment or TS packet. A request that the end of its file would shorten to less is refused too.
Requiring the publisher's own segment boundaries would refuse I-frame playlists and parts.

**What remains.** The stitcher still chooses the order and the ranges, and is trusted with keys. By reading, a false AES key and IV set the first 16 bytes that a player decrypts from each segment. That was not tried.

**Cost.** A stitched subtitle playlist with a shorter range, or an MPD with an open `mediaRange`, is refused.

**Test.** `TestStitcherCannotJoinSingleBytesOfVerifiedFiles`. The reproduction now decodes no foreign frame.

**In a page.** The npm package still has the bug with `rewrittenPlaylists`: its loader answers a request for one byte of a verified segment, as "expected failure, K163" in
`web/test/loading.test.js` shows. No player was tried with such a playlist, and no fix was attempted. The same minimum would have to exempt the players' short reads of an index.
