# K98: a page played peers' chunks of an earlier publication

Found by a tester (a model), with Chromium against the unchanged package.

**How it showed.** A title was published again between a page's start and Play. The page verified the new playlist, and then showed and paid for the
old version's frames.

**Cause.** After a mismatch in the first playlist the loader replaces its manifest, but the session kept the first one. The two exchange chunks by
their index, which names other bytes in another manifest.

**Fix.** A manifest with another root closes the session, and opens a new one on the same connection. The cache forgets the old session at once. Once
the player has a playlist the manifest never changes, also if a reload was already in transit.

**Rejected.** Hashing each chunk from the session again would refuse the old bytes, but the viewer would still pay for them.

**Tests.** "a title that is published again before Play ..." in `web/test/loading.test.js`.
