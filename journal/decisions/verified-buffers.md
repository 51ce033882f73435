# Each adapter refuses a buffer that the loader has not returned

**Problem.** An adapter verified the requests that reached its hook, and assumed that all did. A reviewer (a model) played forged video with no error after
`player.extend("URLLoader", ...)` in dash.js and after `fLoader` in hls.js. The players' sources show more ways: a later scheme plugin or a response filter in Shaka,
and a new `vhs.xhr`, a response hook or another source handler in video.js.

**Decision.** The loader keeps a `WeakSet` of the buffers that it returns. Each adapter checks it at the last point where the player still holds that buffer.

| Player | Where the check is | Why there |
| --- | --- | --- |
| hls.js | A wrapper around whichever `fLoader` and `pLoader` the configuration has, installed as accessors | The first plan was `FRAG_LOADED`, but that follows the push to the transmuxer, and an init section has no event |
| dash.js | `fragmentLoadingCompleted` and `fragmentLoadingProgress`, at the highest priority | It needs no extension, of which dash.js keeps only the first |
| Shaka | A response filter, which also turns `data` into a checked accessor | Later filters run after it. The event `downloadcompleted` was rejected, because a preload does not send it to the player |
| video.js | A wrapper around whichever `vhs.xhr` is set, and a check of the engine at `loadstart` | The events of VHS carry no buffer |

A playlist is a string, which has no identity, and pages do edit playlists. So there the adapter checks that chunkpay answered the request, and the page may change the text.

**Rejected.** Listing the classes that a page must not extend was the earlier fix, and each review found another class. A check in `SourceBuffer.appendBuffer` does not work for hls.js and video.js, which
copy the bytes. Hashing each unknown buffer again would accept a page's copy, but hashing is asynchronous, and dash.js and VHS call their listeners synchronously.

**Cost.** A hook that copies or transforms a verified segment now stops the player. It cannot be told from one that has loaded other bytes.

With the guards, the download reached 1,999,190 bytes with gzip, so the build's budget rose from 2,000,000 to 2,050,000.

**Not covered.** A page that changes a verified buffer in place, or replaces the code behind the check, such as the transmuxer, chooses its own video.
At first the guard of dash.js did not notice an extension that loads only the indexes. [The review](review-of-payments-and-players.md) found that this lets the CDN choose the ranges, and the guard now stops it.

**Test.** `web/test/extensions.test.js` applies 41 extensions, each before and after attaching, behind a CDN that forges a segment.
