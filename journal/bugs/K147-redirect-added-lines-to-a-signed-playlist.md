# K147: a CDN's redirect added segments to a signed playlist

Found by a tester (a model), with ffmpeg against the unchanged programs. Release 0.4.0 has it too.

**How it showed.** A title passed a token to its segments with `EXT-X-DEFINE:QUERYPARAM`. The CDN redirected the playlist to itself with tags and a foreign URI in that
parameter, separated by NUL, and served the signed bytes. ffmpeg decoded 50 foreign frames.

**Cause.** `defineVariable` writes the value into the playlist after its verification, and refused only a double quote, CR and LF. ffmpeg also ends a line at NUL.

**Fix.** A value from a query or an import is refused if it has a control character other than a tab, U+2028, U+2029, a backslash or a double quote.

**Cost.** A token with a backslash now refuses the playlist.

**Test.** `TestRedirectCannotAddLinesThroughAVariable`.
