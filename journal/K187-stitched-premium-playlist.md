# K187: a viewer without premium could not play a stitched HLS title in `watch`

Found by a tester (a model), with ffmpeg and an honest stitcher. The premium playlist had status 200 and its first segment 403, so ffmpeg played no frame of any rendition.

**Cause.** A playlist was locked by its path in the title, and one on a stitcher has none.

**Fix.** The file of its last segment that is no advert decides, as for a stitched MPD.

**Test.** `TestStitchedPlaylistOfAPremiumRenditionIsLocked`. The tester's script passes.
