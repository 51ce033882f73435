# K160: a stitched title's key got status 404 after a restart of `watch`

Found by a tester (a model), against the unchanged `watch`. The second fix of K39 caused it, so no release has it.

**How it showed.** A player kept its stitched playlist across a restart. Its next segment had status 200, and its next AES key 404.

**Cause.** A stitcher and a CDN can serve a video in unlisted pieces of 16 bytes, so an unlisted file passed only if a playlist of this run had named it as a key. The player of a complete title never reloads its playlist.

**Fix.** The local URI of a stitched key starts with a random prefix, which is stored in the cache directory, and a later run accepts a key by that prefix. A fixed prefix would not do, because
a stitcher could write it into a segment's URI or a template.

**Cost.** If the cache directory is not writable, or is emptied between the runs, the player must reload its playlist after a restart.

**Test.** `TestStitchedKeyLoadsAfterARestart`. The tester's script requested `/0.key` and `/1.key`. It passes after one change: it takes the keys' path from the playlist, as a player does.
