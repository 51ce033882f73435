# K123: `watch` played a changed cache file unverified

Found by a tester (a model), who copied one cache file over another during playback.

**Cause.** A cached chunk was hashed once, and then trusted by its file's CRC, which covers neither its ID nor its hash. An uploader would also have sent those bytes, and been banned.

**Fix.** Each read from a `Store` is verified against the manifest, and a chunk that fails is fetched again. Chunks in the Peer's own memory, or in a `TrustedStore`, are hashed once.

**Cost.** One SHA-256 of the chunk for each read or upload from disk.

**Test.** `TestChunkThatChangesInTheStoreIsNotPlayed`.
