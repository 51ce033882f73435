# K163: a stitcher composed its own video from single bytes of a verified file

A tester (a model) suggested it from reading, and it was then reproduced with ffmpeg against the unchanged programs. Release 0.4.0 has it too, and so had a page with `rewrittenPlaylists`.

**How it showed.** A stitched playlist had one segment for each byte of a foreign video, each an `EXT-X-BYTERANGE` of length 1 in a segment of the title. ffmpeg joined them, and decoded 5 foreign frames.

**Cause.** Every byte was verified, but the stitcher chose the ranges freely.

**A fix that failed.** `watch` first refused ranges of fewer than 64 bytes. But a title has TS packets whose stuffing leaves one byte of payload. The first 64 bytes of such a packet, followed by any 124 bytes
that end with the chosen one, are a valid packet. With two such ranges for each byte, ffmpeg again decoded 5 foreign frames through `watch`.

**Fix.** `watch` and the page have one rule, which they apply to the player's request. A range of a verified file must start and end where a chunk of the manifest does. The ranges of I-frame playlists and of parts
are chunks too. Two other reads pass, because players make them by themselves: the first 64 bytes or more of a file, and a range that starts with a `sidx` box or a `Cues` element. Neither lets the stitcher choose
where a piece starts. `watch` also lets a player resume a stalled response, if at least one whole chunk is left, and passes open ranges, which no stitched document may contain.

**Rejected.** A check of the document alone depends on the player's parser. An `EXT-X-BYTERANGE` without an offset, or a second `BaseURL`, can give a player other ranges than those that were checked.
Requiring only the start to be a boundary leaves the first byte of each chunk, and a long title has chunks that start with every value.

**Cost.** A stitcher cannot divide the title's files anew. If HLS and DASH divide one file differently, the manifest has only the division of the first playlist, so the other is refused where it is finer.
A stitched subtitle playlist with a range under 64 bytes, or an MPD with an open range, is refused. The page's download grew by 509 bytes.

**Tests.** `TestStitchedRangesAreThoseOfThePublisher`, `TestStitcherCannotJoinSingleBytesOfVerifiedFiles`, and "a stitched playlist gets no range ..." in `web/test/loading.test.js`. Both reproductions now decode no foreign frame.
`TestEveryPackagedFormPlaysAsFromTheCDN` and "the publisher's ranges of the stitched title ..." in `web/test/forgery.test.js` show that stitched titles still play. No web player was tried with a composed playlist.
