# K150: a CDN's media type made Shaka play a forged file

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** Shaka opened a URL without an extension. The CDN refused HEAD and answered the following GET with `video/mp4`, or answered HEAD with
`audio/mpegurl`. Shaka gave the URL to the media element, which played the CDN's own MP4 with no error.

**Cause.** The check of [K36](K36-page-played-unlisted-files.md) covered only HEAD, and accepted types for which Shaka has no parser.

**Fix.** The check covers the repeat with GET. Shaka no longer sees the CDN's value either: the adapter replaces it with one of two constants, and only if the
page's build of Shaka has that parser. Any other response fails the load. Shaka still plays natively if the page's configuration or the platform chooses that ([K34](K34-unverifiable-requests.md)).

**Cost.** None was found.

**Tests.** "the media type of a file ..." and "a source of the media type ..." in `web/test/forgery.test.js`.
