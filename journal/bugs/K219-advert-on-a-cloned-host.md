# K219: a pathway clone moved an advert to any host in `watch`

Found by a tester (a model), with ffmpeg against the unchanged `watch`. It is a remainder of [K39](K39-stitched-playlist-in-watch.md).

**How it showed.** A stitched MPD named a steering manifest with a clone on an unlisted host, and adverts on a listed host with `?chunkpay-host=` and that host. ffmpeg decoded 10 foreign frames.

**Cause.** A URL was admitted without verification by its own host, and then fetched from the clone's. The steering server of a signed MPD could do the same to its adverts.

**Fix.** A clone's host applies only to what is verified, and to keys. Any other file comes from the host that its playlist names.

**Cost.** An advert that `watch` relays, or a file whose URL does not show that it is the title's, no longer follows a pathway clone.

**Test.** `TestPathwayCloneCannotMoveAnAdvertToAnotherHost`, for a signed and a stitched MPD. The tester's script passes.
