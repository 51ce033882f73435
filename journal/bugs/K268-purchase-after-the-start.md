# K268: `watch` missed a purchase that was made after its start

Found by a tester (a model), against the unchanged programs.

**How it showed.** A player started 15 s after `chunkpay spend`. Its MPD lacked the premium Representation, and the premium playlist had status 403. A second load worked. `mobile` shares the code.

**Cause.** The fix of K44 made a request wait only for the first read of the entitlement. Later ones ran in the background, and the request was answered from the earlier result.

**Fix.** A rendition is locked only by a read that has ended in the last 200 ms. Otherwise the request waits for a new one, for at most 2 s. Segments cause no such read.

**Cost.** Without an entitlement, each load of an MPD or playlist with a premium rendition costs one ledger read and its round trip. In an outage, only the first such load waits, since the read stays in progress.

**Test.** `TestFirstRequestAfterAPurchaseElsewhereGetsPremium` fails without the fix. The tester's script passes.
