# K187: a viewer without premium could not play a stitched HLS title in `watch`

Found by a tester (a model), with ffmpeg and an honest stitcher. The premium playlist had status 200 and its first segment 403, so ffmpeg played no frame of any rendition.

**Cause.** A playlist was locked by its path in the title, and one on a stitcher has none.

**Fix.** Any premium segment locks it. The first fix judged by the last segment, as a stitched MPD did, and a tester (a model) showed that an ending which a free rendition shares hid the lock.

**Test.** `TestStitchedPlaylistOfAPremiumRenditionIsLocked`. The tester's script passes.
