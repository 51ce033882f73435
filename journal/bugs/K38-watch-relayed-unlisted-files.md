# K38: `watch` relayed files that the manifest does not list

Found by a tester (a model), with ffmpeg against the unchanged programs.

**How it showed.** A CDN answered for the segment after a DASH title's last one, and ffmpeg decoded 300 of its frames. A signed playlist with
`video//0.ts?signature=1` sent the player straight to the CDN.

**Cause.** `watch` took "named by a signed document, and not in the manifest" for "advert". That also holds for the optional segment after the end of a
template, and for a deleted `EXT-X-PART`. It also mapped URLs to manifest paths differently from `publish`, which removes empty path elements.

**Fix.** `findSignedPath` repeats the decision of `publish`: a relative URI, or one under a signed base, is a file of the title, and gets the path that
`publish` gave it. Such a file is verified or refused. Only an absolute URI outside every signed base is an advert, and `publish` prints those. The lookup
removes empty elements, so titles that are already published play. An absolute advert inside the title's directory still plays, since `publish` has always
classed and reported it as one.

The same mistake was in three more places:

- A gap or a preload hint with an absolute URI was not rewritten, so a player that loads it went to the CDN. They are now references that `publish` ignores.
- An advert's playlist counted as signed.
- The last meaning of a URL won. A CDN could redirect a playlist into the directory of another rendition, and so swap the two renditions' segments.
  A URL now keeps its first manifest path, and a redirect onto another listed file is refused.

**Cost.** A playlist that is redirected within the title's directory may load manifest pages before it is served.

**Tests.** `TestNoFormOfTitlePlaysForgedBytes` loads every URL of ten HLS and DASH forms, whole and by range, from a CDN that forges every response.
`TestRedirectCannotReplaceOneFileByAnother` covers the redirect.

A test of this fix found K147 and K149.
