# K99: an intact title with a base URL and many auxiliary files never played in a page

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** A DASH title with an absolute `BaseURL` and 300 thumbnails failed with `integrity` in three players.

**Cause.** A label repeats the first byte of the top playlist, and is always in the root. Once the auxiliary page was not, the lookup returned the
label and then the real chunk, both at offset 0. The check of a playlist assumed that chunks do not overlap.

**Fix.** It verifies each chunk at its own offset and size, and compares the file's length.

**Tests.** "a title with a base URL and many auxiliary files plays" in `web/test/loading.test.js`.
